// What a driver learns of the band from the forward passes that are to be reversed. It goes into
// each record, so that the next plan rests on the tiles that really woke.
#pragma once

#include "protocol/checkpoint_planner.hpp"
#include "sweep/ops.hpp"

namespace adhex::saves {

class BandNotes {
 public:
  /// `job` must outlive it. `past` is what the epoch's first plan has rested on.
  BandNotes(const Job& job, const Circumstances& past)
      : job_(job), seen_(past.band), planned_(past.band.awake), runs_densely_(past.runs_densely) {}

  /// Each takes a stage's ops for each team.
  void begin_stage(std::span<const sweep::Ops> teams);
  void end_stage(std::span<const sweep::Ops> teams, std::span<const sweep::BandTotals> bands);
  /// The next plan rests on what has been seen by now.
  void end_evaluation();
  /// The next plan is roomier, so a job can outgrow only so many.
  void note_overrun();

  const BandSeen& seen() const { return seen_; }
  bool runs_densely() const { return runs_densely_; }

 private:
  void see(int beat, const sweep::BandTotals& band);

  const Job& job_;
  BandSeen seen_;
  Awake planned_;
  bool runs_densely_;
  bool is_dense_ = false;        ///< Of the last pass that began.
  bool has_dense_beat_ = false;  ///< Of the evaluation.
};

}  // namespace adhex::saves
