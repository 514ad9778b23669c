// How an epoch ends for a move. The blocks stop at the next save that they can all still reach, so
// the next epoch redoes none of their steps. If that save fails they go on to another, and if none
// is recorded in time the epoch ends all the same, as after a fault.
#pragma once

#include <optional>
#include <string>

#include "protocol/orders.hpp"

namespace adhex::driver {

class Departure {
 public:
  /// Without a `deadline` it waits for a save for as long as that takes.
  Departure(std::string cause, std::optional<Duration> deadline)
      : cause_(std::move(cause)), deadline_(deadline) {}

  const std::string& cause() const { return cause_; }
  bool has_deadline() const { return deadline_.has_value(); }
  bool is_overdue(Duration now) const { return deadline_ && now > *deadline_; }

  /// Gives Order::halt. Call it periodically during a beat whose tick 0 has the number
  /// `first_save`, and in which the save `next` is ordered.
  std::uint32_t halt(Duration now, std::uint32_t first_save, std::uint32_t next,
                     const Report& report);

 private:
  std::string cause_;
  std::optional<Duration> deadline_;
  std::uint32_t halt_ = 0;
  Duration last_hope_{};  ///< When the save at `halt_` was last seen to be on its way.
};

}  // namespace adhex::driver
