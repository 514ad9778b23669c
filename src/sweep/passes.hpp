// One block's forward, tangent and reverse passes through a beat. They know nothing of the
// equation or the loss: samples go out, and seeds come in.
//
// Logged passes outlive their epoch. They are parked where they wait, and the next epoch's
// forward() and reverse() go on with them.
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

  /// Call it before the ops that run these passes are abandoned.
  void park();
  /// Where parked passes stand, if they can go on.
  std::optional<Mark> mark() const;
  /// Has the next forward() start afresh.
  void discard();
  bool parked() const { return parked_; }

  int beat() const { return op_.beat; }
  const std::vector<model::Sample>& samples() const { return samples_; }

 private:
  /// How far passes that can outlive their epoch have come.
  enum class Stand : std::uint8_t { nowhere, forward, turning, reverse };

  void start_beat(Forward op);
  void reach(int tick) { desk_.tick = tick_ = tick; }
  model::Round steps_of(int round) const;
  Routine start_at(int round);
  Routine first_sweep();
  void move_checkpoint(schedule::Action action);
  /// Does an `advance` or a `record`, whose ghosts have been filled.
  void compute(schedule::Action action, std::vector<model::Sample>* samples);

  // In passes_parking.cpp.
  Routine run(Routine pass);
  Routine go_on();
  Routine take_over(Forward op);

  // In passes_reverse.cpp.
  struct Recomputation;
  Routine reverse_sweep(Reverse op, std::vector<model::Sample> seeds);
  schedule::Action next_action(Recomputation& next);
  Routine launch(Recomputation& next);
  Routine land(Recomputation& next);
  void retreat(int round, std::span<const model::Sample> seeds);

  // In passes_saving.cpp.
  bool wants_save(int round) const;
  Routine save_forward(int round);
  Routine save_reverse(int round);
  Routine save_carried();
  Bytes samples_piece();
  Routine restore_samples();
  Routine restore_state(int round);
  Routine restore_adjoint();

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
  bool carried_saved_ = false;
  bool samples_saved_ = false;
  Fields gradient_;

  Routine pass_;
  bool in_pass_ = false;  ///< Whether the block's ops are waiting for pass_.
  bool parked_ = false;
  Stand stand_ = Stand::nowhere;
  int tick_ = 0;
  Port<Request>::Bookmark bookmark_;
  halo::Ledger ledger_;  ///< As the passes left it.
  Flush in_place_of_a_save_;
};

}  // namespace adhex::sweep
