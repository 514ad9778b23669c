// One block's forward, tangent and reverse passes through a beat. They know nothing of the
// equation or the loss: samples go out, and seeds come in.
#pragma once

#include <optional>
#include <vector>

#include "sweep/ghosts.hpp"
#include "sweep/ops.hpp"
#include "sweep/snapshots.hpp"

namespace adhex::sweep {

class Passes {
 public:
  Passes(const model::Problem& problem, const Cells& cells, int fields, model::Stepper& stepper,
         Ghosts& ghosts, Desk& desk, const Fields& registers);

  /// Leaves the beat's samples in samples().
  Routine forward(Forward op);
  Routine tangent(int beat, std::vector<model::Sample>& tangents);
  /// Reverses the last forward(), and leaves each differentiated parameter's padded gradient.
  Routine reverse(Reverse op, std::vector<model::Sample> seeds, Fields& gradient);

  int beat() const { return op_.beat; }
  const std::vector<model::Sample>& samples() const { return samples_; }

 private:
  model::Round steps_of(int round) const;
  Routine start_at(int round);
  Routine first_sweep();
  void move_checkpoint(schedule::Action action);
  /// Does an `advance` or a `record`, whose ghosts have been filled.
  void compute(schedule::Action action, std::vector<model::Sample>* samples);

  // In passes_reverse.cpp.
  struct Recomputation;
  Routine launch(Recomputation& next);
  Routine land(Recomputation& next);
  void retreat(int round, std::span<const model::Sample> seeds, Fields& gradient);

  // In passes_saving.cpp.
  bool wants_save(int round) const;
  Routine save_forward(int round);
  Routine save_reverse(int round, const Fields& gradient);
  Routine save_carried();
  Bytes samples_piece();
  Routine restore_samples();
  Routine restore_state(int round);
  Routine restore_adjoint(Fields& gradient);

  const model::Problem& problem_;
  const Cells& cells_;
  model::Stepper& stepper_;
  Ghosts& ghosts_;
  Desk& desk_;
  const Fields& registers_;
  Snapshots snapshots_;

  Forward op_;
  schedule::Shape reserved_{0, 0};
  std::optional<schedule::Cursor> cursor_;
  std::vector<model::Sample> samples_;
  std::map<int, std::size_t> taped_;  ///< The place on the tape of each recorded round.
  std::vector<std::size_t> free_tape_;
  bool samples_saved_ = false;
};

}  // namespace adhex::sweep
