// Reads every copy again and again, slowly, so that damage is found before a second copy fails.
#pragma once

#include "store/shelf.hpp"

namespace adhex::store {

class Scrub {
 public:
  Scrub(Host& host, Shelf& shelf) : host_(host), shelf_(shelf) { go_on({}, rest_between_laps); }

 private:
  static constexpr Duration rest_between_laps = std::chrono::seconds(30);
  static constexpr Duration rest_between_pieces = std::chrono::milliseconds(50);
  static constexpr std::uint64_t bytes_per_microsecond = 4;

  void go_on(const PieceId& last, Duration rest) {
    host_.after(rest, lifetime_.bind([this, last] { check_piece_after(last); }));
  }

  void check_piece_after(const PieceId& last) {
    const auto next = shelf_.entries().upper_bound(last);
    if (next == shelf_.entries().end()) return go_on({}, rest_between_laps);
    const Duration rest = rest_between_pieces + Duration(next->second.size / bytes_per_microsecond);
    shelf_.read(next->first, [this, id = next->first, rest](const auto&) { go_on(id, rest); });
  }

  Host& host_;
  Shelf& shelf_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
