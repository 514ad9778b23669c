#include "model/stencil/source_axis.hpp"

#include <algorithm>
#include <cmath>

#include "model/interpolation.hpp"

namespace adhex::model::stencil {
namespace {

int element_at(double place) { return static_cast<int>(std::floor(place)); }

}  // namespace

SourceAxis::SourceAxis(const Grid& grid, int axis, int radius, Span span, const Box& among)
    : count_(grid.shape[axis]),
      wraps_(grid.wraps(axis)),
      radius_(radius),
      span_(span),
      whole_element_(shares_between(0, 1)),
      slot_of_(count_, -1) {
  const auto reached = [&](int cell) { return span.lo - radius < cell && cell < span.hi + radius; };
  for (int cell = among.lo[axis]; cell < among.hi[axis] && span.lo <= span.hi; ++cell) {
    const int own = (cell % count_ + count_) % count_;
    if (!wraps_ && own != cell) continue;
    if (!reached(own) && !(wraps_ && (reached(own - count_) || reached(own + count_)))) continue;
    if (slot_of_[own] < 0) slot_of_[own] = slots_++;
    cells_.emplace_back(cell, slot_of_[own]);
  }
}

int SourceAxis::slot_of(int cell) const {
  if (0 <= cell && cell < count_) return slot_of_[cell];
  return wraps_ ? slot_of_[(cell % count_ + count_) % count_] : -1;
}

Values SourceAxis::shares_between(double from, double to) const {
  Values shares;
  for (int node = 1 - radius_; node <= radius_; ++node) {
    double sum = 0;
    for (const auto& [at, weight] : gauss) {
      sum += weight * lagrange(node, from + at * (to - from), radius_);
    }
    shares.push_back(sum * (to - from));
  }
  return shares;
}

void SourceAxis::add(int element, const Values& by_node, Values& by_slot) const {
  for (int node = 1 - radius_; node <= radius_; ++node) {
    const int slot = slot_of(element + node);
    if (slot >= 0) by_slot[slot] += by_node[node + radius_ - 1];
  }
}

Values SourceAxis::point(double place) const {
  const int element = element_at(place);
  Values by_node;
  for (int node = 1 - radius_; node <= radius_; ++node) {
    by_node.push_back(lagrange(node, place - element, radius_));
  }
  Values by_slot(slots_);
  add(element, by_node, by_slot);
  return by_slot;
}

Values SourceAxis::integral(Span span) const {
  Values by_slot(slots_);
  for (const auto& [lo, hi] : pieces(span, {})) {
    const int element = element_at(lo);
    if (lo == element && hi == element + 1) {
      add(element, whole_element_, by_slot);
    } else {
      add(element, shares_between(lo - element, hi - element), by_slot);
    }
  }
  return by_slot;
}

std::vector<Span> SourceAxis::pieces(Span span, std::vector<double> cuts) const {
  const double lo = std::max(span.lo, span_.lo);
  const double hi = std::min(span.hi, span_.hi);
  if (!(lo < hi)) return {};
  std::erase_if(cuts, [&](double cut) { return !(lo < cut && cut < hi); });
  for (int cell = element_at(lo) + 1; cell < hi; ++cell) cuts.push_back(cell);
  cuts.push_back(hi);
  std::ranges::sort(cuts);
  std::vector<Span> pieces;
  double from = lo;
  for (const double to : cuts) {
    bool reaches = false;
    for (int node = 1 - radius_; node <= radius_ && !reaches; ++node) {
      reaches = slot_of(element_at(from) + node) >= 0;
    }
    if (reaches && from < to) pieces.push_back({from, to});
    from = to;
  }
  return pieces;
}

}  // namespace adhex::model::stencil
