#include "app/bench_report.hpp"

#include "app/pace_report.hpp"
#include "app/progress.hpp"
#include "app/result_output.hpp"
#include "app/terminal.hpp"
#include "base/sizes.hpp"
#include "client/estimate.hpp"

namespace adhex::app {
namespace {

struct Figures {
  /// Cells times steps, for each evaluation: a gradient's passes together count once.
  double cell_steps = 0;
  double nanoseconds = 0;  ///< Of the time of all threads that the job had, for each cell-step.
  double activated = 0;
  double late = 0;
};

Figures figures_of(const formats::Result& result) {
  const Outcome& outcome = result.outcome;
  const auto cells = static_cast<double>(client::estimate(result.job).cells);
  const int evaluations = outcome.history.empty() ? 1 : outcome.history.back().evaluations;
  const model::Problem& problem = result.job.problem;
  const double cell_steps = cells * problem.steps * static_cast<double>(problem.beats.size()) *
                            evaluations * outcome.computed_share();
  const BeatOutcome beat = outcome.beats.empty() ? BeatOutcome() : outcome.beats.front();
  return {.cell_steps = cell_steps,
          .nanoseconds = 1e9 * outcome.seconds * outcome.threads / cell_steps,
          .activated = 1 - static_cast<double>(beat.unactivated) / cells,
          .late = static_cast<double>(beat.late) / cells};
}

Table figure_table(const BenchReport& report) {
  const model::Problem& problem = report.result.job.problem;
  const Outcome& outcome = report.result.outcome;
  const Figures figures = figures_of(report.result);
  Table rows{
      {"job",
       fmt::format("{} on {} cells in {} blocks, {} steps, {} a round",
                   client::name_of(report.result.job.kind), fmt::join(problem.grid.shape, " x "),
                   fmt::join(problem.block_counts, " x "), problem.steps, problem.round_steps)},
      {"nodes", fmt::format("{}, with {} threads in all", outcome.nodes, outcome.threads)},
      {"seconds",
       fmt::format("{:.3f}, after {:.3f} for the inputs", outcome.seconds, outcome.load_seconds)},
      {"rate",
       fmt::format("{:.2f} ns of core time for each cell-step that was computed, {:.1f}% of all",
                   figures.nanoseconds, 100 * outcome.computed_share())},
      {"loss", fmt::format("{}", outcome.loss)},
      {"digest", outcome.digest.sum.hex()},
      {"activated", fmt::format("{:.1f}% of the cells; {:.2g}% in the last twentieth of the steps",
                                100 * figures.activated, 100 * figures.late)},
      {"receipt", describe(outcome.receipt)},
      {"moved", fmt::format("{} of ghosts, {} of saves", format_bytes(outcome.effort.ghost_bytes),
                            format_bytes(outcome.effort.saved_bytes))}};
  if (!outcome.history.empty()) {
    const fit::Iteration& last = outcome.history.back();
    rows.push_back({"fit", fmt::format("{} iterations; {} evaluations, and {} on the coarse grid; "
                                       "a residual of {:.4f} ms. {}",
                                       last.number, last.evaluations, last.coarse_evaluations,
                                       last.evaluated.rms, outcome.verdict)});
  }
  for (const auto& [name, error] : outcome.field_errors)
    rows.push_back({name, fmt::format("{:.3f} of the first guess's error is left", error)});
  if (const auto& spent = report.download_seconds) {
    rows.push_back({"download", fmt::format("{:.3f} s", *spent)});
  }
  add_pace_rows(rows, outcome);
  for (const Recovery& recovery : outcome.recoveries) rows.push_back({"", describe(recovery)});
  return rows;
}

Json report_json(const BenchReport& report) {
  const model::Problem& problem = report.result.job.problem;
  const Figures figures = figures_of(report.result);
  Json json = Json::parse(formats::result_json(report.result));
  json.update({{"shape", problem.grid.shape},
               {"blocks", problem.block_counts},
               {"round_steps", problem.round_steps},
               {"cell_steps", figures.cell_steps},
               {"ns_per_cell_step", figures.nanoseconds},
               {"activated_share", figures.activated},
               {"late_share", figures.late}});
  if (report.result.job.fit.planted) json["field_errors"] = report.result.outcome.field_errors;
  if (report.download_seconds) json["download_seconds"] = *report.download_seconds;
  return json;
}

}  // namespace

void BenchReport::print(bool json) const {
  if (json) return print_json(report_json(*this));
  print_table(figure_table(*this));
  print_line("");
  print_table(time_table(result.outcome));
  if (result.job.kind != JobKind::verify) return;
  print_line("");
  print_checks(result.outcome.checks);
}

}  // namespace adhex::app
