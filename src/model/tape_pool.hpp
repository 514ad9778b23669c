// The memory from which tapes take their slots. The blocks of a job on one node share a pool, so
// it follows their sum of awake cells at one moment, and not each block's own busiest moment.
//
// A segment's slots come free from its last to its first, while the next segment takes its own. So
// segments grow in turn from the two ends of the part that is in use, and leave one gap between
// them. The rest is never touched, and costs nothing.
// Gaps between slots go back to the system only when the pool would otherwise pass its limit.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <span>
#include <stdexcept>
#include <vector>

#include "base/pages.hpp"

namespace adhex::model {

/// Thrown if a plan counted on sleeping tiles to save memory, and too many are awake.
struct Outgrown : std::runtime_error {
  Outgrown() : std::runtime_error("more tiles are awake than the job had memory for") {}
};

/// Any thread may call it.
class TapePool {
 public:
  /// In bytes: what one tape asks of the pool, or all of them.
  struct Claim {
    std::uint64_t reserved = 0;  ///< For its slots, if every tile is awake.
    std::uint64_t expected = 0;  ///< For its slots, if as many tiles are awake as now.
    std::uint64_t beside = 0;    ///< What its block holds elsewhere, under the same limit.
  };
  struct Limit {
    std::uint64_t bytes = UINT64_MAX;
    /// Whether to throw Outgrown at it. A plan that counts every tile as awake needs no such check.
    bool is_enforced = false;
    /// What all tapes will have reserved once they have begun, if that is known.
    std::uint64_t reserved = 0;
  };

  enum class End : bool { low, high };

  void set_limit(const Limit& limit);
  /// Replaces a tape's claim. If that is Outgrown, the old one stays.
  void change(const Claim& from, const Claim& to);

  /// A slot of so many doubles, aligned to 64 bytes, with any contents.
  std::span<double> take(std::size_t size, End end = End::low);
  void give_back(std::span<double> slot);

  /// The most that the tapes have expected together, since none expected anything.
  std::uint64_t most_expected() const;
  /// No more than this is in the system's memory.
  std::uint64_t resident() const;

 private:
  /// One mapping. There is a second only if the first has no gap for a slot.
  struct Arena {
    Pages pages;
    std::map<std::size_t, std::size_t> gaps;  ///< From the first double of each to its end.
    std::vector<bool> may_be_resident;        ///< For each huge page.
    std::size_t used = 0;                     ///< No slot has ever ended later.
  };

  /// Each returns an empty slot if it finds no gap.
  std::span<double> cut_low(Arena& arena, std::size_t size);
  std::span<double> cut_high(Arena& arena, std::size_t size);
  std::span<double> cut(Arena& arena, std::size_t first, std::size_t size);
  Arena& add_arena(std::size_t least);
  void check_room(std::uint64_t more) const;
  std::uint64_t room_for_slots() const;
  /// Gives gaps back to the system, the highest first, until at most so many bytes are resident.
  void trim_to(std::uint64_t bytes);
  void touch_expected();

  mutable std::mutex mutex_;
  Limit limit_;
  Claim claimed_;
  std::list<Arena> arenas_;
  std::uint64_t in_slots_ = 0;
  std::uint64_t resident_ = 0;
  std::uint64_t most_expected_ = 0;
  std::size_t touched_ahead_ = 0;  ///< The doubles of the first arena: see Pages::expect().
};

}  // namespace adhex::model
