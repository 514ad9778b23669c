// One beat's passes in the reference. The forward pass stores the state at the start of each
// segment, and the reverse pass recomputes one segment at a time.
#pragma once

#include <utility>

#include "model/reference/electrodes.hpp"
#include "model/reference/misfit.hpp"
#include "model/reference/recorder.hpp"
#include "model/reference/sleep.hpp"

namespace adhex::model::reference {

class BeatRun {
 public:
  /// All must outlive it.
  BeatRun(const Problem& problem, int number, const Cells& cells, const ReferenceInputs& inputs,
          Simulation& simulation, Recorder& recorder, Electrodes& electrodes);

  /// Returns false, having given up, if a premise of the band fails. `sleep` is null, or has been
  /// started.
  bool forward(ReferencePass pass, Sleep* sleep);
  Leak reverse(const Misfit& misfit);

  /// `missing` stands for a cell that has no such time.
  Values times(double missing) const { return times_of(rises_, missing); }
  /// Empty unless the beat has a Repolarisation.
  Values repolarisation(double missing) const { return times_of(falls_, missing); }
  /// As Paths needs them.
  Values rises() const;
  void count_cells(ReferenceBeat& summary) const;
  /// Their sum, weighted with their cotangents.
  double term_of_final_states() const;
  /// The maps, frames and final states, and after reverse() the gradients by the initial states.
  Fields take_outputs() { return std::exchange(outputs_, {}); }

 private:
  /// The step in which a cell's voltage went through a threshold.
  struct Crossing {
    int step = -1;  ///< If there was none.
    double before = 0;
    double after = 0;
    double threshold = 0;
  };
  using Crossings = std::vector<Crossing>;
  enum class End : std::uint8_t { before, after };

  Values times_of(const Crossings& crossings, double missing) const;
  void note_crossings(int step, const State& before, const State& after, Sleep* sleep);
  /// `state` is that before `step`.
  void note_frames(int step, const State& state);
  /// Adds the loss's derivative by the voltage at one end of `step`, for the cells that cross in
  /// it.
  void seed(int step, End end, const Misfit& misfit, State& adjoint) const;
  /// The place of a state among a cell's.
  std::size_t place_of(const std::string& name) const;
  Values field_of(const State& state, std::size_t place) const;
  void set_field(const std::string& name, const std::string& input, State& state) const;

  const Problem& problem_;
  int number_;
  const Beat& beat_;
  EndStates ends_;
  const Cells& cells_;
  const ReferenceInputs& inputs_;
  Simulation& simulation_;
  Recorder& recorder_;
  Electrodes& electrodes_;
  int segment_;
  Crossings rises_;
  Crossings falls_;
  std::vector<State> checkpoints_;
  std::uint64_t cell_steps_ = 0;
  Fields outputs_;
};

}  // namespace adhex::model::reference
