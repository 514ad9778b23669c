// Finds bits that have flipped in the memory of a block's passes: see base/parity.hpp.
//
// A flip also reaches the neighbours, through their ghosts. But a save or a pass counts only when
// every block has finished it, and each block checks itself first.
#pragma once

#include "halo/message.hpp"
#include "model/stepper.hpp"
#include "sweep/band.hpp"
#include "sweep/beat_data.hpp"

namespace adhex::sweep {

class Guard {
 public:
  /// All must outlive it.
  Guard(const model::Stepper& stepper, const Band& band, const BeatData& beat,
        const std::vector<const halo::Route*>& routes);

  /// A reverse pass includes its recomputations.
  void begin(halo::Pass pass) { pass_ = pass; }

  /// Between two rounds: all on which that pass depends.
  std::vector<model::Guarded> arrays() const;
  /// Reads all of those and the band's tables, and throws halo::Corrupted if one has changed by
  /// itself.
  void check() const;
  /// The same, but only for a flipped bit, so it may be called within a round that has failed.
  /// Returns the name of an array that differs by more.
  std::optional<std::string_view> throw_if_flipped() const;

 private:
  const model::Stepper& stepper_;
  const Band& band_;
  const BeatData& beat_;
  model::Guarded routes_{"routes"};
  halo::Pass pass_ = halo::Pass::forward;
};

}  // namespace adhex::sweep
