// Finds bits that have flipped in the memory of a block's passes: see base/parity.hpp.
//
// A flip also reaches the neighbours, through their ghosts. But a save or a pass counts only when
// every block has finished it, and each block checks itself first.
//
// So a flip in an array that has passed an earlier check came after the block's last save, and the
// job can go on from there as after a crash. Only a parity that is off by one bit shows such a
// flip. Any other difference may be a late effect of some older fault.
#pragma once

#include "halo/message.hpp"
#include "model/stepper.hpp"
#include "sweep/beat_data.hpp"

namespace adhex::sweep {

class Guard {
 public:
  /// All must outlive it.
  Guard(const model::Stepper& stepper, const BeatData& beat,
        const std::vector<const halo::Route*>& routes);

  /// A reverse pass includes its recomputations.
  void begin(halo::Pass pass) {
    pass_ = pass;
    has_passed_ = false;
  }

  /// Between two rounds: all on which that pass depends.
  std::vector<model::Guarded> arrays() const;
  /// Reads all of those, and throws halo::Corrupted if one has changed by itself.
  void check() const;

 private:
  const model::Stepper& stepper_;
  const BeatData& beat_;
  model::Guarded routes_{"routes"};
  halo::Pass pass_ = halo::Pass::forward;
  mutable bool has_passed_ = false;  ///< A check, in this pass.
};

}  // namespace adhex::sweep
