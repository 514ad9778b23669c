#include "fit/regulariser.hpp"

#include <cmath>

#include "fit/fibre.hpp"
#include "grid/places.hpp"

namespace adhex::fit {
namespace {

/// How two neighbours differ: a square, and half its derivative by each one's components.
template <std::size_t components>
struct Gap {
  double squared = 0;
  std::array<double, components> by_here{};
  std::array<double, components> by_next{};
};

Gap<1> gap(const std::array<double, 1>& here, const std::array<double, 1>& next) {
  const double rise = next[0] - here[0];
  return {rise * rise, {-rise}, {rise}};
}

/// The squared sine of the angle between two unit fibres.
Gap<3> gap(const Point& here, const Point& next) {
  const double cosine = dot(here, next);
  const Point towards_next = across(here, next);
  const Point towards_here = across(next, here);
  Gap<3> gap{dot(towards_next, towards_next)};
  for (int c = 0; c < 3; ++c) {
    gap.by_here[c] = -cosine * towards_next[c];
    gap.by_next[c] = -cosine * towards_here[c];
  }
  return gap;
}

/// A cell's term, and twice its derivative by the squared gradient.
std::pair<double, double> unweighted(const Term& term, double squared) {
  if (term.kind == Regulariser::smoothness) return {squared / 2, 1};
  const double length = std::sqrt(squared + term.rounding * term.rounding);
  return {squared / (length + term.rounding), 1 / length};
}

template <std::size_t components>
class Terms {
 public:
  Terms(const Term& term, const Cells& cells, std::span<const Values> padded)
      : term_(term), cells_(cells), padded_(padded) {
    const Point& h = cells.grid().spacing;
    inverse_square_ = {1 / (h[0] * h[0]), 1 / (h[1] * h[1]), 1 / (h[2] * h[2])};
  }

  Penalty sum() const {
    Penalty penalty{
        {}, std::vector(components, Values(cells_.padded_count())), Values(cells_.padded_count())};
    // The terms of the ghosts below the block reach into it. Their values count in their own
    // blocks.
    const Box reaching{cells_.owned().lo - Index{1, 1, 1}, cells_.owned().hi};
    const auto seen = [&](int axis, int steps) {
      return places_seen(cells_, reaching, axis, steps);
    };
    const Places own = seen(0, 0);
    const std::array next{seen(0, 1), seen(1, 1), seen(2, 1)};
    cells_.for_each(reaching, [&](Index cell, std::size_t i) {
      const double cost = add_slopes(own[i], {next[0][i], next[1][i], next[2][i]}, penalty);
      const Index& lo = cells_.owned().lo;
      if (cell[0] >= lo[0] && cell[1] >= lo[1] && cell[2] >= lo[2]) penalty.value.add(cost);
    });
    for (Values& slopes : penalty.slopes) slopes = cells_.unpad(slopes);
    return penalty;
  }

 private:
  std::array<double, components> at(std::size_t place) const {
    std::array<double, components> value{};
    for (std::size_t c = 0; c < components; ++c) value[c] = padded_[c][place];
    return value;
  }

  /// Returns the cell's term.
  double add_slopes(std::uint32_t here, std::array<std::uint32_t, 3> next, Penalty& penalty) const {
    std::array<Gap<components>, 3> gaps;
    double squared = 0;
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      if (next[axis] == beyond_the_tissue) {
        next[axis] = here;
        continue;
      }
      gaps[axis] = gap(at(here), at(next[axis]));
      squared += gaps[axis].squared * inverse_square_[axis];
    }
    const auto [cost, stiffness] = unweighted(term_, squared);
    const double weight = penalty.stiffness[here] = term_.cell_weight * stiffness;
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      for (std::size_t c = 0; c < components; ++c) {
        penalty.slopes[c][next[axis]] += weight * gaps[axis].by_next[c] * inverse_square_[axis];
        penalty.slopes[c][here] += weight * gaps[axis].by_here[c] * inverse_square_[axis];
      }
    }
    return term_.cell_weight * cost;
  }

  Term term_;
  const Cells& cells_;
  std::span<const Values> padded_;
  Point inverse_square_{};
};

}  // namespace

Penalty regularise(const Term& term, const Cells& cells, std::span<const Values> padded) {
  return padded.size() == 1 ? Terms<1>(term, cells, padded).sum()
                            : Terms<3>(term, cells, padded).sum();
}

}  // namespace adhex::fit
