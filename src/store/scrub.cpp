#include "store/scrub.hpp"

namespace adhex::store {
namespace {

constexpr Duration rest_between_laps = std::chrono::seconds(30);
constexpr Duration rest_between_pieces = std::chrono::milliseconds(50);
constexpr std::uint64_t bytes_per_microsecond = 4;

}  // namespace

Scrub::Scrub(Host& host, LocalCopies& local) : host_(host), local_(local), lap_(local) {
  host_.after(rest_between_laps,
              lifetime_.bind([this] { local_.when_listed([this] { begin_anywhere(); }); }));
}

/// A node may never stay up for a whole lap.
void Scrub::begin_anywhere() {
  const LocalCopies::Entries& entries = local_.entries();
  if (!entries.empty()) {
    const auto place = static_cast<std::ptrdiff_t>(host_.random() % entries.size());
    lap_.begin_after(std::next(entries.begin(), place)->first);
  }
  begin_lap();
}

void Scrub::begin_lap() {
  newest_ = local_.last_serial();
  lap_.begin();
  check_next();
}

void Scrub::go_on(Duration rest) {
  host_.after(rest, lifetime_.bind([this] { check_next(); }));
}

void Scrub::check_next() {
  std::optional<PieceId> next;
  lap_.walk([&](const PieceId& id, const LocalCopies::Entry& entry) {
    if (entry.serial <= newest_) next = id;
    return !next;
  });
  if (!next && lap_.is_open()) return go_on({});
  if (!next) return host_.after(rest_between_laps, lifetime_.bind([this] { begin_lap(); }));
  const LocalCopies::Entry& entry = *local_.find(*next);
  const Duration rest = rest_between_pieces + Duration(entry.size / bytes_per_microsecond);
  // After a new loss there may be many more, as when a folder is emptied. The copies on a disk that
  // is known to fail are made again anyway.
  local_.read_afresh(*next, [this, rest, was_sound = entry.sound()](const auto& copy) {
    go_on(!copy && was_sound && local_.counts() ? Duration() : rest);
  });
}

}  // namespace adhex::store
