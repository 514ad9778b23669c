#include "model/stencil/cones.hpp"

#include <bit>
#include <numeric>

namespace adhex::model::stencil {
namespace {

Box hull(const Box& a, const Box& b) {
  if (a.empty()) return b;
  Box both;
  for (int axis = 0; axis < 3; ++axis) {
    both.lo[axis] = std::min(a.lo[axis], b.lo[axis]);
    both.hi[axis] = std::max(a.hi[axis], b.hi[axis]);
  }
  return both;
}

/// Around the lowest corners of the elements that a stimulus touches.
Box elements_of(const Stimulus& stimulus, const Grid& grid) {
  if (stimulus.shape == Stimulus::Shape::region) return grid.box();
  const bool round = stimulus.shape == Stimulus::Shape::sphere;
  Box box;
  for (int axis = 0; axis < 3; ++axis) {
    const auto cell = [&](double position) {
      const double place = (position - grid.origin[axis]) / grid.spacing[axis];
      return static_cast<int>(std::clamp<double>(place, 0, grid.shape[axis]));
    };
    box.lo[axis] = cell(round ? stimulus.center[axis] - stimulus.radius : stimulus.lo[axis]);
    box.hi[axis] = cell(round ? stimulus.center[axis] + stimulus.radius : stimulus.hi[axis]) + 1;
  }
  return box;
}

/// The fewest steps from a cell of one box to one of the other. A periodic axis takes none.
int steps_between(const Box& a, const Box& b, const Grid& grid, int radius) {
  int steps = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const int apart = std::max(a.lo[axis] - b.hi[axis], b.lo[axis] - a.hi[axis]) + 1;
    if (apart > 0 && !grid.periodic[axis]) steps += (apart + radius - 1) / radius;
  }
  return steps;
}

}  // namespace

bool Cones::suit(std::span<const Tap> taps) {
  return std::ranges::all_of(taps,
                             [](const Tap& t) { return std::ranges::count(t.offset, 0) > 1; });
}

Cones::Cones(const Problem& problem, int beat, const Layout& layout, int radius,
             std::span<const std::uint8_t> owned)
    : beat_(beat),
      lives_(layout.size() / group, {problem.steps, 0}),
      awake_cells_(problem.steps + 1) {
  const Index interpolated{radius, radius, radius};
  Box sources;
  int start = problem.steps;
  for (const Stimulus& stimulus : problem.beats[beat].stimuli) {
    sources = hull(sources, elements_of(stimulus, problem.grid).grown(interpolated));
    start = std::min(start, std::max(stimulus.first_step, 0));
  }
  Box receivers;
  for (const Receiver& receiver : problem.beats[beat].receivers) {
    receivers = hull(receivers, Box{{}, {1, 1, 1}}.shifted(receiver.element).grown(interpolated));
  }
  layout.for_each_piece([&](std::ptrdiff_t offset, const Box& cells) {
    Life& life = lives_[offset / group];
    const auto steps_to = [&](const Box& box) {
      return steps_between(cells, box, problem.grid, radius);
    };
    life.first = std::min(life.first, start + steps_to(sources));
    // The last step's result is read by no receiver.
    life.end = std::max(life.end, problem.steps - 1 - steps_to(receivers));
  });
  parity_ = guarded().actual_parity();
  count(owned);
}

Guarded Cones::guarded() const {
  Guarded all{"cones", parity_};
  all.add(lives_);
  return all;
}

void Cones::count(std::span<const std::uint8_t> owned) {
  for (std::size_t byte = 0; byte < owned.size(); ++byte) {
    const auto [first, end] = lives_[byte * 8 / group];
    if (first >= end) continue;
    awake_cells_[first] += std::popcount(owned[byte]);
    awake_cells_[end] -= std::popcount(owned[byte]);
  }
  std::partial_sum(awake_cells_.begin(), awake_cells_.end(), awake_cells_.begin());
}

}  // namespace adhex::model::stencil
