// Reads every copy again and again, slowly, so that damage is found before a second copy fails.
#pragma once

#include "store/local_copies.hpp"

namespace adhex::store {

class Scrub {
 public:
  Scrub(Host& host, LocalCopies& local) : host_(host), local_(local) {
    go_on({}, rest_between_laps);
  }

 private:
  static constexpr Duration rest_between_laps = std::chrono::seconds(30);
  static constexpr Duration rest_between_pieces = std::chrono::milliseconds(50);
  static constexpr std::uint64_t bytes_per_microsecond = 4;

  void go_on(const PieceId& last, Duration rest) {
    host_.after(rest, lifetime_.bind([this, last] { check_piece_after(last); }));
  }

  void check_piece_after(const PieceId& last) {
    const auto next = local_.entries().upper_bound(last);
    if (next == local_.entries().end()) return go_on({}, rest_between_laps);
    const Duration rest = rest_between_pieces + Duration(next->second.size / bytes_per_microsecond);
    local_.read(next->first, [this, id = next->first, rest](const auto&) { go_on(id, rest); });
  }

  Host& host_;
  LocalCopies& local_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
