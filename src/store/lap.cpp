#include "store/lap.hpp"

namespace adhex::store {
namespace {

constexpr int most_steps = 1 << 15;

}  // namespace

void Lap::begin() {
  goal_ = last_;
  wraps_ = goal_.has_value();
  open_ = true;
}

void Lap::begin_after(const PieceId& id) {
  last_ = id;
  begin();
}

void Lap::walk(const Visit& visit) {
  LocalCopies::Entries& entries = local_.entries();
  const auto inputs = entries.lower_bound({.content = {0, 1}});  // Items have no `content`.
  const auto first = over_ == Over::inputs ? inputs : entries.begin();
  const auto end = over_ == Over::items ? inputs : entries.end();
  auto next = last_ ? entries.upper_bound(*last_) : first;
  for (int step = 0; open_ && step < most_steps; ++step) {
    if (next == end) {
      open_ = std::exchange(wraps_, false);
      last_.reset();
      next = first;
    } else if (!wraps_ && goal_ && next->first > *goal_) {
      open_ = false;
    } else {
      auto& [id, entry] = *next++;
      last_ = id;
      if (!visit(id, entry)) return;
    }
  }
}

}  // namespace adhex::store
