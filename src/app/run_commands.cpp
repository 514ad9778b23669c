// run, check and verify: the commands that take a job file and need no lasting cluster.
#include "app/commands.hpp"
#include "app/delivery.hpp"
#include "app/reference_run.hpp"
#include "app/result_output.hpp"
#include "app/session.hpp"
#include "app/terminal.hpp"
#include "base/sizes.hpp"
#include "client/archive_folder.hpp"
#include "client/estimate.hpp"
#include "client/slurm.hpp"
#include "os/caller.hpp"
#include "setup/doubts/outcome.hpp"

namespace adhex::app {
namespace {

struct JobOptions : SessionOptions {
  std::string job;
};

struct RunOptions : JobOptions {
  OutputOptions output;
  bool reference = false;
  std::optional<std::string> archive;
  double archive_seconds = client::default_archive_seconds;
  bool may_have_stopgap = false;  ///< In --out: see KeptProgress. Only the prepared job can tell.
};

struct Stopped : Reported {
  Stopped() : Reported(FailureKind::other, "interrupted; what the job had finished is written") {}
};

void present(const formats::Result& result, const RunOptions& options) {
  print_result(result, options.output, options.json);
  const std::optional<std::string>& timeline = options.output.timeline;
  try {
    options.output.write_timeline(result);
  } catch (const Failure&) {
    // The command may have been given before, or twice at once.
    const bool may_repeat = options.archive || options.may_have_stopgap;
    if (!may_repeat || !std::filesystem::is_regular_file(timeline.value_or(""))) throw;
    print_note(fmt::format("{} exists already, and stays as it is", timeline.value_or("")));
  }
}

formats::Result wait_and_write(Session& session, const RunOptions& options) {
  const auto write = [&] {
    return session.write_result(options.output.folder, options.output.format());
  };
  try {
    session.wait();
    return write();
  } catch (const os::Interrupted&) {
    if (options.archive) {
      const JobSummary parked = session.park(options.output.folder, options.output.format());
      std::optional<formats::Result> result;
      if (parked.state != JobState::cancelled) result = write();
      session.remove_preview();
      if (result) return std::move(*result);
      fail("the job has not finished: {}. The same command goes on from there", parked.reason);
    }
    if (!session.stop()) throw;
  }
  present(write(), options);
  throw Stopped();
}

/// Whether --out has a result, which the same command may have written.
bool may_be_repeated(const RunOptions& options) {
  return options.archive && has_result(options.output.folder);
}

std::optional<ArchiveUse> open_archive(const RunOptions& options, client::Submission& submission) {
  namespace fs = std::filesystem;
  if (!options.archive) return std::nullopt;
  const auto whole = [](const fs::path& folder) {
    return (fs::current_path() / folder / "").lexically_normal().string();
  };
  if (!is_bucket(*options.archive) &&
      whole(*options.archive).starts_with(whole(options.output.folder)))
    bad_input(
        "the archive can't be within the folder of --out, which must stay empty for the result");
  const client::OpenedArchive opened = client::open_archive(
      *options.archive, options.archive_seconds, submission, terminal_patience());
  if (!opened.has_result) options.output.check();
  for (const std::string& note : opened.notes) print_note(note);
  if (!opened.has_state) print_note("the archive has nothing of this job yet, so it starts afresh");
  return opened.use;
}

/// With too few machines of an allocation left, the job is still safe in its archive.
bool outlives_its_nodes(const RunOptions& options) { return options.slurm && options.archive; }

formats::Result run_session(const RunOptions& options, client::Submission& submission,
                            KeptProgress* progress = nullptr) {
  Session session(options, submission, open_archive(options, submission), progress);
  if (may_be_repeated(options)) {
    session.wait();
    if (const auto result = session.result_in(options.output.folder, options.output.format()))
      return *result;
    options.output.check();
  }
  try {
    return wait_and_write(session, options);
  } catch (const Failure& failure) {
    if (failure.kind() != FailureKind::refused) throw;
    if (outlives_its_nodes(options) &&
        dynamic_cast<const client::TooFewNodes*>(&failure) != nullptr)
      throw;
    const std::string kept = session.write_preview(options.output.folder, options.output.format());
    if (kept.empty()) throw;
    refuse("{}. {}", failure.what(), kept);
  }
}

bool keeps_progress(const RunOptions& options, const formats::JobFile& file) {
  return file.kind == JobKind::fit && options.is_local() && !options.archive && !options.reference;
}

/// The nodes have ended before their files are removed.
formats::Result run_keeping_progress(const RunOptions& options, client::Submission& submission) {
  KeptProgress progress(options.output.folder, submission);
  try {
    if (options.may_have_stopgap && !progress.has_stopgap()) options.output.check();
    formats::Result result = run_session(options, submission, &progress);
    progress.remove();
    return result;
  } catch (const Stopped&) {
    if (is_told_to_end()) {
      progress.leave();
    } else {
      progress.remove();
    }
    throw;
  } catch (const std::exception&) {
    progress.leave();
    throw;
  }
}

/// Lost machines may only have been cut off, so new nodes start on all. If those are soon lost too,
/// the survivor goes on alone, unless the job is too large for it.
formats::Result run_on_nodes(const RunOptions& options, const formats::JobFile& file) {
  constexpr auto time_to_prove_sound = std::chrono::minutes(10);
  client::Submission submission = options.prepare(file);
  print_notes(submission.prepared());
  if (keeps_progress(options, file)) return run_keeping_progress(options, submission);
  RunOptions next = options;
  for (client::Clock::time_point on_trial_until;;
       on_trial_until = client::Clock::now() + time_to_prove_sound) {
    try {
      return run_session(next, submission);
    } catch (const client::TooFewNodes& loss) {
      if (!outlives_its_nodes(options)) throw;
      if (has_notice() || loss.survivor().empty())
        fail("{}. The same command goes on from the archive", loss.what());
      const bool alone = client::Clock::now() < on_trial_until;
      if (alone) next.only_machine = loss.survivor();
      print_note(fmt::format("only {} is left, so the job goes on {}, from its archive",
                             loss.survivor(), alone ? "there" : "with new nodes"));
    } catch (const Failure& failure) {
      if (failure.kind() != FailureKind::bad_input || next.only_machine.empty()) throw;
      print_note(fmt::format("{} can't run the job alone, so all are tried", next.only_machine));
      next.only_machine.clear();
    }
  }
}

formats::Result run_reference(const RunOptions& options, const formats::JobFile& file) {
  const formats::Result found = reference_result(file);
  formats::Result result;
  deliver_examined(options.output.folder, [&](const std::filesystem::path& place, bool doubted) {
    result = found;
    setup::examine_outcome(result, doubted);
    result = formats::write_result_folder(place, result, options.output.format());
  });
  return result;
}

void run(const RunOptions& given) {
  RunOptions options = given;
  if (options.slurm) {
    client::slurm::count_machines();  // Outside an allocation, say so before any input is read.
    take_sigterm_as_notice();
  }
  const formats::JobFile file = setup::read_job_file(options.job);
  const std::string& out = options.output.folder;
  options.may_have_stopgap =
      keeps_progress(options, file) && KeptProgress::lies_beside(out) && has_result(out);
  if (!may_be_repeated(options) && !options.may_have_stopgap) options.output.check();
  const auto runner = options.reference ? run_reference : run_on_nodes;
  const formats::Result result = runner(options, file);
  present(result, options);
  // Slurm gives one notice, so the script must not start its next command.
  if (options.archive && has_notice())
    throw Reported(FailureKind::other, "told to end; the same command finds this result written");
}

Table size_rows(const formats::Prepared& prepared) {
  const model::Problem& problem = prepared.job.problem;
  const client::Estimate needs = client::estimate(prepared.job);
  return {
      {"job", fmt::format("{} of {}", client::name_of(prepared.job.kind), problem.model)},
      {"grid",
       fmt::format("{} cells of {} mm; {} are simulated", fmt::join(problem.grid.shape, " x "),
                   fmt::join(problem.grid.spacing, " x "), needs.cells)},
      {"blocks", fmt::format("{}; {} have tissue; ghosts are filled every {} steps",
                             fmt::join(problem.block_counts, " x "), problem.blocks.size(),
                             problem.round_steps)},
      {"steps",
       fmt::format("{} of {:g} ms; beats: {}", problem.steps, problem.dt, problem.beats.size())},
      {"stability limit", fmt::format("dt <= {:.4g} ms", prepared.stable_step)},
      {"memory", fmt::format("{} at the least; {} for full speed", format_bytes(needs.least_memory),
                             format_bytes(needs.ample_memory))},
      {"disk", fmt::format("{} for each copy", format_bytes(needs.disk))}};
}

void check(const JobOptions& options) {
  formats::JobFile file = setup::read_job_file(options.job);
  const std::vector<Capacity> nodes = options.capacities();
  // With no machines named, the job may be meant for larger ones than this.
  const bool named = options.nodes > 0 || !options.cluster.empty();
  const auto vet = [limit = named ? nodes : std::vector<Capacity>()](const Job& job) {
    client::check_fits(job, limit);
  };
  const client::Submission submission(std::move(file), terminal_patience(), 0, vet);
  vet(submission.job());
  const double seconds = client::estimated_wall_seconds(submission.job(), nodes);
  const double again = client::recomputations(submission.job(), nodes);
  if (options.json) {
    Json json = client::to_json(submission.prepared());
    json["recomputations"] = again;
    json["estimated_seconds"] = seconds;
    return print_json(json);
  }
  Table rows = size_rows(submission.prepared());
  add_speed_row(rows, submission.job());
  rows.push_back(
      {"estimated time", fmt::format("{:.3g} s for each evaluation on {}", seconds,
                                     options.is_local() ? "this machine" : "the cluster")});
  if (again > 1) {
    rows.push_back(
        {"recomputation",
         fmt::format("{:.3g} forward passes there; more memory or disk would make it 1", again)});
  }
  for (const std::string& note : submission.prepared().notes) rows.push_back({"note", note});
  print_table(rows);
}

void verify(const JobOptions& given) {
  JobOptions options = given;
  // The tests mean more when the exchange crosses processes.
  if (options.is_local() && options.nodes == 0) options.nodes = 2;
  const client::Submission submission =
      options.prepare(setup::read_job_file(options.job, formats::Purpose::verify));
  print_notes(submission.prepared());
  Session session(options, submission);
  session.wait();
  const formats::Result result = session.result();
  const std::vector<Check>& checks = result.outcome.checks;
  options.json ? print_json(client::to_json(checks)) : print_checks(checks);
  require_passed(result);
}

template <class Options>
Command<Options> add_job_command(CLI::App& app, const std::string& name, const std::string& summary,
                                 void (*action)(const Options&)) {
  const Command<Options> added = add_command(app, name, summary, action);
  added.command.add_option("job", added.options.job, "The job file")->required();
  add_node_options(added.command, added.options);
  return added;
}

}  // namespace

void add_run_commands(CLI::App& app) {
  auto [command, options] = add_job_command(app, "run", "Run one job, and write its result", run);
  add_output_options(command, options.output)->required();
  add_timeline_option(command, options.output);
  // A second opinion that shares no kernel or exchange with the engine; the two were at most
  // 7.1e-15 apart in the audits. It is off because it is slow: a gradient on 96 x 96 x 48 cells
  // took over ten minutes. Turn it on to check a small job. See journal/independent-check.md.
  command.add_flag("--reference", options.reference, "One block, plain loops, and no exchange")
      ->excludes("--nodes", "--threads", "--timeline");
  // It does not heed ADHEX_CLUSTER, so that `run` stays on this machine unless it is told
  // otherwise.
  command.add_option("--cluster", options.cluster, "Run it on this lasting cluster instead")
      ->type_name("FILE")
      ->excludes("--nodes", "--threads", "--reference");
  // It gains the other machines of an allocation. It is off because a script may have other uses
  // for them, such as one job on each. Turn it on to give one job all of them. See
  // journal/slurm.md.
  command
      .add_flag("--slurm", options.slurm, "Start a node on each machine of this Slurm allocation")
      ->excludes("--nodes", "--cluster", "--reference");
  CLI::Option* archive =
      command
          .add_option("--archive", options.archive,
                      "A folder, or s3://bucket/prefix, from which the same command goes on")
          ->type_name("DIR")
          ->excludes("--reference");
  command
      .add_option("--archive-every", options.archive_seconds,
                  "Seconds between two archived steps of a long evaluation")
      ->capture_default_str()
      ->needs(archive);

  const auto checker = add_job_command(app, "check", "Validate a job, and print its needs", check);
  add_client_options(checker.command, checker.options, brief_timeout);

  const auto verifier = add_job_command(app, "verify", "Test a job's derivatives", verify);
  add_client_options(verifier.command, verifier.options);
}

}  // namespace adhex::app
