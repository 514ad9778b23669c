// Bits that flip in the memory of a running block.
#pragma once

#include <functional>
#include <optional>

#include "sim/sim_clock.hpp"
#include "sweep/observer.hpp"

namespace adhex::sim {

/// One bit of a block's memory.
struct Flip {
  std::string array;
  const std::byte* word = nullptr;
  int bit = 0;

  void strike() const;
};

/// The arrays that a block holds at some moment, by name.
using Arrays = std::vector<model::Guarded>;

/// Draws a name, then one of that name's words that is not 0, and then a bit. Words that hold
/// indices are left out unless `indices_too`, since a flip there may crash the process.
std::optional<Flip> draw_flip(const Arrays& arrays, Random& random, bool indices_too = false);

/// While it lives, `moment` is called after each round of any block, and between the block's ops.
/// Its argument lists that block's arrays. Earlier observers are still called.
class FlipMoments {
 public:
  using Moment = std::function<void(const std::function<Arrays()>& arrays)>;
  explicit FlipMoments(const Moment& moment);
  FlipMoments(const FlipMoments&) = delete;
  FlipMoments& operator=(const FlipMoments&) = delete;
  ~FlipMoments();

 private:
  std::function<void(const sweep::ComputedRound&)> outer_rounds_ = sweep::round_observer();
  std::function<void(const Fields&)> outer_registers_ = sweep::registers_observer();
};

}  // namespace adhex::sim
