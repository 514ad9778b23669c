#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "schedule/schedule.hpp"

namespace adhex::schedule {
namespace {

using Kind = Action::Kind;

/// Segments are numbered from the first, and each one's start is stored in the slot of its number.
class Rebuild {
 public:
  Rebuild(std::span<const int> bases, int end, int tape)
      : bases_(bases), end_(end), tape_(tape), order_((end - 1) / tape + 1) {
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::stable_sort(order_, std::greater(), [&](int segment) { return base(segment); });
  }

  std::vector<Action> actions() && {
    for (int segment = last(); segment >= 0; --segment) {
      const std::size_t least = segment < last() ? built_ + 1 : 0;
      bool in_state = false;
      while (built_ < order_.size() && (built_ < least || base(order_[built_]) >= base(segment))) {
        in_state = order_[built_] == segment;
        build(order_[built_++], !in_state);
      }
      if (!in_state) actions_.push_back({Kind::restore, start(segment), segment});
      reverse(segment);
    }
    return std::move(actions_);
  }

 private:
  int last() const { return static_cast<int>(order_.size()) - 1; }
  int start(int segment) const { return std::max(end_ - (last() + 1 - segment) * tape_, 0); }
  int base(int segment) const {
    const auto later = std::ranges::upper_bound(bases_, start(segment));
    return later == bases_.begin() ? 0 : *std::prev(later);
  }

  void build(int segment, bool store) {
    const bool follows = segment > 0 && base(segment - 1) == base(segment);
    int round = follows ? start(segment - 1) : base(segment);
    const bool in_place =
        !actions_.empty() && actions_.back() == Action{Kind::store, round, segment - 1};
    if (!in_place) actions_.push_back({follows ? Kind::restore : Kind::load, round, segment - 1});
    for (; round < start(segment); ++round) actions_.push_back({Kind::advance, round, 0});
    if (store) actions_.push_back({Kind::store, round, segment});
  }

  void reverse(int segment) {
    const int first = start(segment);
    const int count = start(segment + 1) - first;
    for (int i = 0; i < count; ++i) actions_.push_back({Kind::record, first + i, i});
    for (int i = count; i-- > 0;) actions_.push_back({Kind::reverse, first + i, i});
  }

  std::span<const int> bases_;
  int end_;
  int tape_;
  std::vector<int> order_;  ///< The segments, in the order in which their starts are rebuilt.
  std::size_t built_ = 0;
  std::vector<Action> actions_;
};

}  // namespace

std::vector<Action> rebuild(std::span<const int> bases, int end, Shape shape) {
  ADHEX_CHECK(end > 0 && end <= shape.tape * (shape.slots + 1));
  return Rebuild(bases, end, shape.tape).actions();
}

}  // namespace adhex::schedule
