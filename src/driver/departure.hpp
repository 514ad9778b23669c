// How an epoch ends for a move or a turn. The blocks halt at a save that they can all still reach,
// and the epoch ends with that save's record, so the next redoes none of their steps. If such saves
// keep failing, the departure is called off.
//
// Parts that exchange nothing drift apart, and the fastest may leave no such save within reach. The
// others then halt at one that it has passed, and it repeats its lead, which no save could hold.
//
// Only a departure with a deadline ends in any other way, and may then cost work as a fault does.
#pragma once

#include <optional>
#include <string>

#include "protocol/orders.hpp"

namespace adhex::driver {

class Departure {
 public:
  /// Where the blocks are in a beat, and where the next save is ordered: all as numbers of saves.
  struct Places {
    std::uint32_t slowest = 0;
    std::uint32_t fastest = 0;
    std::uint32_t next = 0;
    /// The first from margin() beyond the slowest that parts which drift ahead have passed, or 0.
    std::uint32_t passed = 0;
  };

  /// It may be repeated. The last cause holds, and the earliest deadline.
  void order(const std::string& cause, Duration now, std::optional<Duration> within);
  /// As order(), but nobody waits for it, so it is worth no part's lead.
  void suggest(const std::string& cause, Duration now);
  /// Unless it has a deadline.
  void call_off();

  bool is_ordered() const { return order_.has_value(); }
  const std::string& cause() const { return order_.value().cause; }
  bool is_overdue(Duration now) const;
  /// Whether its saves have failed so lately that no other departure is worth trying.
  bool is_hopeless(Duration now) const { return now < hopeless_until_; }

  /// Gives Order::halt.
  std::uint32_t halt() const { return halt_ ? halt_->save : 0; }
  /// How many ticks the slowest block may take before it hears of a halt.
  int margin() const { return margin_; }
  /// These two are for a save that is ordered with its stage, so that no block can miss it.
  void halt_at_keep(Duration now, std::uint32_t save);
  void halt_at_opening(Duration now, std::uint32_t save);
  /// Call it periodically. There are `places` while the blocks are known to be in a beat.
  void follow(Duration now, const std::optional<Places>& places, const Report& report);
  /// Takes the news that this save is recorded, and says whether the epoch ends with it.
  bool ends_with(std::uint32_t save, Duration now, const std::optional<Places>& places);

 private:
  struct Wish {
    std::string cause;
    Duration since;
    std::optional<Duration> deadline;
    bool is_awaited = false;
  };
  struct Halt {
    enum class Kind : std::uint8_t { paced, passed, opening, keep };
    Kind kind;
    std::uint32_t save;
    Duration approached;  ///< When some block was last seen before it.
    Duration hoped;       ///< When the save was last seen to be on its way.
  };
  void choose_halt(Duration now, const Places& places);
  bool halts_at(Halt::Kind kind) const { return halt_ && halt_->kind == kind; }
  /// The place of the foremost block that the halt is to stop.
  std::uint32_t front(const Places& places) const;
  void give_up_halt(Duration now);

  std::optional<Wish> order_;
  std::optional<Halt> halt_;
  int failures_ = 0;
  int margin_ = 2;  ///< It grows whenever it was too small.
  Duration hopeless_until_{};
  Duration longest_stand_ = std::chrono::seconds(30);  ///< It doubles whenever it has passed.
};

}  // namespace adhex::driver
