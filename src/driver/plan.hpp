// How an epoch's nodes will get through a beat within their memory and disks. Nothing here changes
// a bit of the result.
#pragma once

#include <optional>
#include <vector>

#include "protocol/assignment.hpp"
#include "protocol/footprint.hpp"
#include "schedule/schedule.hpp"

namespace adhex::driver {

/// Where a beat goes on from.
struct Resumption {
  int tick = 0;            ///< See sweep/saves.hpp.
  std::vector<int> bases;  ///< The rounds, in order, whose states are saved.
};

class Plan {
 public:
  /// Throws a refusal, with the numbers, if some node's blocks can't fit its memory.
  explicit Plan(const Assignment& assignment);

  /// Nothing for a forward job. A beat without logs may use their memory too.
  const std::optional<schedule::Shape>& shape(bool logged) const {
    return logged ? logged_shape_ : shape_;
  }

  int teams() const { return teams_; }

  /// Whether steps are saved at all.
  bool saves() const { return saves_; }
  /// How many times its Footprint::log each block's log may take, or 0 if there is no room for
  /// logs.
  double log_room() const { return log_room_; }

  /// How many forward states the disks can keep for a recovery in reverse.
  std::size_t most_bases() const { return most_bases_; }

  /// A guess at how long the largest node takes to save.
  double save_seconds() const { return static_cast<double>(largest_state_) / 50e6; }

  /// The cell-steps from `from` to the end of its turn, recomputation included.
  std::uint64_t cell_steps(const Resumption& from, bool reverse, bool logged) const;

  int tick_of(const Position& position) const;
  /// See sweep/saves.hpp.
  std::uint64_t place_of(const Position& position) const;
  /// Sets the phase and the step.
  Position at_tick(Position beat, int tick) const;

 private:
  void plan_logs(std::vector<schedule::Budget> budgets, const std::vector<Footprint>& nodes);

  const model::Problem& problem_;
  int teams_;
  std::uint64_t cells_ = 0;  ///< Of all teams.
  std::uint64_t largest_state_ = 0;
  std::optional<schedule::Shape> shape_;
  std::optional<schedule::Shape> logged_shape_;
  bool saves_;
  double log_room_ = 0;
  std::size_t most_bases_ = 64;
};

/// Orders the places in a job.
bool comes_before(const Position& left, const Position& right);

}  // namespace adhex::driver
