#include "app/progress.hpp"

#include <set>

#include "app/terminal.hpp"
#include "client/status_json.hpp"

namespace adhex::app {
namespace {

using namespace std::chrono_literals;

bool in_a_pass(const Position& at) {
  return at.phase == Phase::forward || at.phase == Phase::reverse;
}

std::string place(const Position& at) {
  if (in_a_pass(at)) return fmt::format("{} step {}", client::name_of(at.phase), at.step);
  if (at.phase == Phase::coarse) return "the coarse grid";
  return at.phase == Phase::loading ? "the start" : "the end";
}

std::string describe_queued(const JobStatus& status) {
  std::string text = "queued";
  if (status.place_in_line) text += fmt::format(", number {} in line", *status.place_in_line);
  if (status.expected_start) text += fmt::format(", to start in {:.0f} s", *status.expected_start);
  return status.waits_for.empty() ? text : fmt::format("{}: {}", text, status.waits_for);
}

std::string describe_running(const JobStatus& status) {
  const Standing& standing = status.standing;
  const Position& at = standing.position;
  std::string text;
  if (!standing.fit_phase.empty()) text += standing.fit_phase + ", ";
  if (status.summary.kind == JobKind::fit) text += fmt::format("evaluation {}, ", at.evaluation);
  if (standing.beats_at_once > 1) {
    text += fmt::format("beats {} to {}, ", at.beat, at.beat + standing.beats_at_once - 1);
  } else if (status.beats > 1) {
    text += fmt::format("beat {}, ", at.beat);
  }
  text += in_a_pass(at) ? fmt::format("{} of {}", place(at), status.steps)
                        : std::string(client::name_of(at.phase));
  if (standing.saved) text += ", saved at " + place(*standing.saved);
  if (standing.saved && status.summary.kind == JobKind::fit) {
    text += fmt::format(" of evaluation {}", standing.saved->evaluation);
  }
  if (status.archive && !status.archive->has.empty())
    text += fmt::format(", archived up to {}", status.archive->has);
  text += fmt::format(", {:.0f}%, {:.0f} s", 100 * standing.fraction_done, status.seconds);
  for (const std::string& delay : {standing.note, status.waits_for}) {
    if (!delay.empty()) text += fmt::format(": {}", delay);
  }
  return text;
}

std::string describe_ended(const JobStatus& status) {
  std::string text(name_of(status.summary.state));
  if (!status.summary.reason.empty()) text += fmt::format(": {}", status.summary.reason);
  if (!status.release_waits_for) return text;
  return fmt::format("{}; its release waits for job {}", text, *status.release_waits_for);
}

/// Prints each piece of news once. A terminal also gets a line that is rewritten in place, and a
/// log gets that line whenever there has been no other for a while.
class Display {
 public:
  void show(const JobStatus& status) {
    for (const std::string& warning : status.warnings) once("warning: " + warning);
    if (const auto& news = status.archive) {
      for (const std::string& warning : news->warnings) once("warning: " + warning);
      if (!news->taken_up.empty()) once("taken from the archive: " + news->taken_up);
    }
    for (const Recovery& recovery : status.recoveries) {
      if (recovery.seconds > 0) once(describe(recovery));
    }
    if (!status.history.empty() && start_ != status.history.back().inside) {
      start_ = status.history.back().inside;
      if (std::exchange(rows_, 0) > 0) note("a search from another start does better:");
    }
    for (; rows_ < status.history.size(); ++rows_) {
      once(iteration_heading());
      note(iteration_row(status.history[rows_]));
    }
    if (status.released || line_.rewrite(describe(status))) return;
    if (client::Clock::now() >= next_line_) note(describe(status));
  }

 private:
  void once(const std::string& text) {
    if (said_.insert(text).second) note(text);
  }
  void note(const std::string& text) {
    print_note(text);
    next_line_ = client::Clock::now() + 5s;
  }

  StatusLine line_;
  std::set<std::string> said_;
  std::size_t rows_ = 0;
  std::set<int> start_;  ///< Of the search that the rows are of.
  client::Clock::time_point next_line_ = client::Clock::now() + 1s;
};

}  // namespace

std::string describe(const JobStatus& status) {
  if (status.summary.state == JobState::queued) return describe_queued(status);
  return has_ended(status.summary.state) ? describe_ended(status) : describe_running(status);
}

std::string describe(const Recovery& recovery) {
  return fmt::format("recovery at {}, from {}: {}", place(recovery.position), place(recovery.saved),
                     recovery.cause);
}

std::string iteration_heading() {
  return fmt::format("{:>5} {:>6} {:>13} {:>13} {:>10} {:>10} {:>10} {:>10}", "iter", "evals",
                     "loss", "misfit", "rms", "held out", "|gradient|", "step");
}

std::string iteration_row(const fit::Iteration& iteration) {
  const fit::Evaluated& found = iteration.evaluated;
  return fmt::format("{:>5} {:>6} {:>13.6e} {:>13.6e} {:>10.4g} {:>10} {:>10} {:>10.3e}",
                     iteration.number, iteration.evaluations, iteration.loss, found.misfit,
                     found.rms,
                     found.held_out_rms ? fmt::format("{:.4g}", *found.held_out_rms) : "-",
                     iteration.has_gradient ? fmt::format("{:.3e}", iteration.gradient_norm) : "-",
                     iteration.step);
}

client::Client::Watcher progress_display() {
  return
      [display = std::make_shared<Display>()](const JobStatus& status) { display->show(status); };
}

JobStatus watch(client::Client& client, client::JobRef job, const client::Submission* source) {
  return client.wait(job, progress_display(), source);
}

}  // namespace adhex::app
