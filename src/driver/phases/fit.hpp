// What all phases of a fit share.
#pragma once

#include "driver/phases/coarse_blocks.hpp"
#include "driver/runner.hpp"

namespace adhex::driver {

/// Where a search begins, and how it takes the recordings.
struct Start {
  fit::InsideBeats inside;
  saves::SignalReading reading;
  std::optional<int> sample;  ///< If it is that of a sample, its sites are moved a little.
};

/// What the blocks take in place of the job's own recordings and amplitudes.
struct StandIns {
  fit::InsideBeats inside;                  ///< These beats have their inside start's recordings.
  std::vector<sweep::Rerecord> recordings;  ///< These have been made up, and come before those.
  std::vector<saves::SiteNumber> sites;     ///< These stimuli have `gain` times their amplitude.
  double gain = 1;
  std::map<std::string, std::string> others;  ///< Further recordings, as made_up() lists them.

  /// Each input that a made-up recording stands in for, with the register that has it.
  std::map<std::string, std::string> made_up(const model::Problem& problem) const;
};

struct Fit {
  explicit Fit(Runner& of);

  /// Ends the present phase. The next one begins once its run() has returned.
  void become(saves::FitPhase phase) { next = std::move(phase); }

  // Each of these first runs `ops`.

  /// The request of a trial step, whose band may be looser than the result's.
  Evaluator::Request trial(bool reverse);
  /// That of a run which is judged by far larger differences than a step of a descent is.
  Evaluator::Request rough_run();
  /// As in the Runner.
  Routine add_up(Ops more, Values& sums);
  Routine settle(Ops more);
  /// Has every team take these.
  Routine substitute(StandIns stand_ins);

  /// The bands of those two requests, unless they are the job's own.
  std::optional<model::BandWidth> trial_width() const;
  std::optional<model::BandWidth> rough_width() const;
  /// Whether the present phase begins where an earlier fit ended. See fit::Continuation.
  bool goes_on() const;
  fit::Settings started_settings(const Start& start) const;
  /// Those that a search hands on: the beats' outputs and the fields.
  sweep::Names fitted_registers() const;
  /// `run`, if the evaluation that it is the finished share of is still under way, and else 0.
  double if_evaluating(double run) const;

  Runner& runner;
  const model::Problem& problem;
  const fit::Settings& settings;
  saves::FitState& saved;
  CoarseBlocks coarse;
  /// For the first team. They wait for the next stage, which saves a round trip to the blocks.
  Ops ops;
  std::optional<saves::FitPhase> next;
  bool is_stopping = false;  ///< The user has asked for the result as it is.
  bool is_save_due = true;   ///< By the driver's clock.
  bool lacks_room;           ///< Whether steps were still withheld when the present phase began.
};

void add_all(const fit::AnyOps& more, Ops& ops);

}  // namespace adhex::driver
