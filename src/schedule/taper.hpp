// Segments that each have a checkpoint, and are as long as the memory of their moment allows.
//
// A segment's tape lies beside the earlier checkpoints only, since the later ones have been dropped
// by then. So early segments can be long, and so can those in which few tiles are awake. That takes
// up to three tenths less memory than equal segments: see journal/tapered-segments.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "schedule/segments.hpp"

namespace adhex::schedule {

/// The share of some cells that is awake, in each of the equal phases of a beat.
struct Course {
  std::vector<double> shares;

  /// Once so much of the beat has passed. It is linear between the phases' middles.
  double at(double passed) const;
};

/// A node's memory, and what a round of tape and a checkpoint take if all its tiles are awake.
struct Room {
  double bytes;
  double per_taped_round;
  double per_slot;
  Course awake;
};

/// None is longer than the `preferred`, and each multiple of `save_every` rounds begins one. So
/// does each of the sorted rounds that are `saved`, whose checkpoints need no memory. Nothing, if
/// some round's tape does not fit.
std::optional<Segments> taper(std::span<const Room> nodes, const Segments& preferred,
                              int save_every, std::span<const int> saved = {});

}  // namespace adhex::schedule
