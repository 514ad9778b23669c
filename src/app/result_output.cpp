#include "app/result_output.hpp"

#include <algorithm>

#include "app/pace_report.hpp"
#include "app/terminal.hpp"
#include "formats/text.hpp"
#include "formats/timeline_file.hpp"

namespace adhex::app {
namespace {

namespace fs = std::filesystem;

void add_checked_rows(Table& rows, const Outcome& outcome) {
  std::uint64_t unactivated = 0;
  for (const BeatOutcome& beat : outcome.beats) unactivated += beat.unactivated;
  if (unactivated > 0) rows.push_back({"unactivated", fmt::format("{} cells", unactivated)});
  rows.push_back({"digest", outcome.digest.sum.hex()});
  rows.push_back({"receipt", describe(outcome.receipt)});
  rows.push_back({"seconds", fmt::format("{:.3f}", outcome.seconds)});
  if (outcome.computed_share() < 1) {
    rows.push_back(
        {"computed", fmt::format("{:.0f}% of the cell-steps", 100 * outcome.computed_share())});
  }
  if (outcome.dense_reruns > 0) {
    rows.push_back({"dense reruns", fmt::format("{}: sleeping tiles could have moved the result; "
                                                "time.dense = true saves the first attempt",
                                                outcome.dense_reruns)});
  }
  if (outcome.other_reruns > 0) {
    rows.push_back({"reruns", fmt::format("{} in all: the gradient needed more tiles awake",
                                          outcome.reruns())});
  }
  for (const model::Estimate& estimate : outcome.estimates) {
    if (estimate.total() > 1) rows.push_back({"a rerun's cause", describe(estimate)});
  }
  if (!outcome.recoveries.empty()) {
    rows.push_back({"recoveries", std::to_string(outcome.recoveries.size())});
  }
  add_pace_rows(rows, outcome);
  if (!outcome.saved) rows.push_back({"saved", "no: only one machine has all of it"});
}

bool is_needed_by_result(const fs::path& file, const fs::path& folder) {
  const auto whole = [](const fs::path& path) { return fs::weakly_canonical(fs::absolute(path)); };
  const fs::path from_file = whole(folder).lexically_relative(whole(file));
  const fs::path name = whole(file).lexically_relative(whole(folder));
  return *from_file.begin() != ".." || name == "result.json" || name == "job.json" ||
         name == "report.html";
}

}  // namespace

void OutputOptions::check() const {
  format();
  if (!folder.empty() || !timeline) formats::check_result_folder(folder);
  if (!timeline) return;
  formats::check_timeline_file(*timeline);
  if (!folder.empty() && is_needed_by_result(*timeline, folder))
    bad_input("the timeline's file {}: the result needs that name", *timeline);
}

void OutputOptions::write_timeline(const formats::Result& result) const {
  if (timeline) formats::write_timeline_file(*timeline, result.outcome.timeline);
}

// It only writes what is always recorded, so it gains and costs the job nothing. It is off because
// the file takes up to 20 MB. Turn it on to see why a job is slow. See journal/timeline.md.
CLI::Option* add_timeline_option(CLI::App& command, OutputOptions& options) {
  return command
      .add_option("--timeline", options.timeline, "A new file: each node's time, for Perfetto")
      ->type_name("FILE");
}

CLI::Option* add_output_options(CLI::App& command, OutputOptions& options) {
  CLI::Option* out =
      command.add_option("--out", options.folder, "The result's folder: new or empty");
  command.add_option("--format", options.format_name, "Of its arrays: npy, nifti, hdf5 or vti")
      ->capture_default_str();
  return out->type_name("DIR");
}

void add_speed_row(Table& rows, const Job& job) {
  const std::string error = describe(job.provenance.appraisal.speed_error);
  if (error.empty()) return;
  rows.push_back({"a front", error + (job.kind == JobKind::fit ? ", at the first guess" : "")});
}

void print_notes(const formats::Prepared& prepared) {
  for (const std::string& note : prepared.notes) print_note("note: " + note);
}

void print_result(const formats::Result& result, const OutputOptions& output, bool json) {
  if (json) return print_json(Json::parse(formats::result_json(result)));
  const Outcome& outcome = result.outcome;
  Table rows;
  if (result.preview)
    rows.push_back({"preview", "the fit is not released; this is not its result"});
  if (!outcome.verdict.empty()) rows.push_back({"stopped", outcome.verdict});
  rows.push_back({"loss", fmt::format("{}", outcome.loss)});
  if (result.job.kind == JobKind::fit)
    rows.push_back({"misfit", fmt::format("{}", outcome.misfit)});
  add_speed_row(rows, result.job);
  if (!result.preview) add_checked_rows(rows, outcome);
  if (!result.lacking.empty()) rows.push_back({"note", formats::lack_note(result)});
  rows.push_back({"written to", output.folder});
  print_table(rows);
}

void print_accepted(const client::Accepted& accepted, const CommonOptions& options) {
  if (options.json) return print_json(client::to_json(accepted));
  print_line(std::to_string(accepted.id));
  print_note(fmt::format("job {} is in the queue {}{}. Next:", accepted.id, accepted.queue,
                         accepted.saved ? "" : ", unsaved since only one machine has all of it"));
  const std::string cluster = "--cluster " + shell_word(options.cluster);
  print_note(fmt::format("  adhex status {} {}", accepted.id, cluster));
  print_note(fmt::format("  adhex result {0} --out result-{0} {1}", accepted.id, cluster));
}

void print_checks(const std::vector<Check>& checks) {
  Table rows{{"test", " left", " right", "error", "tolerance", ""}};
  for (const Check& one : checks) {
    rows.push_back({one.name, fmt::format("{: .16e}", one.left), fmt::format("{: .16e}", one.right),
                    fmt::format("{:.1e}", one.error), fmt::format("{:.1e}", one.tolerance),
                    one.passed ? "holds" : "FAILS"});
  }
  print_table(rows);
}

void require_passed(const formats::Result& result) {
  if (result.job.kind == JobKind::verify &&
      client::to_json(result.outcome.checks)["passed"] != true) {
    const bool idle = std::ranges::any_of(result.outcome.checks, &Check::tests_nothing);
    throw Reported(FailureKind::refused,
                   idle ? "a test has nothing to compare, since the loss does not change with the "
                          "parameters; run for longer, or verify the job without its recordings"
                        : "not all of the tests hold");
  }
}

std::string describe(const sweep::Receipt& receipt) {
  return fmt::format("{} contributions expected, {} sent, {} applied", receipt.expected,
                     receipt.sent, receipt.applied);
}

}  // namespace adhex::app
