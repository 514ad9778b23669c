#include "fit/regulariser.hpp"

#include <cmath>

#include "fit/fibre.hpp"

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
    cells_.for_each(reaching, [&](Index cell, std::size_t /*i*/) { add(cell, penalty); });
    for (Values& slopes : penalty.slopes) slopes = cells_.unpad(slopes);
    return penalty;
  }

 private:
  std::array<double, components> at(std::size_t place) const {
    std::array<double, components> value{};
    for (std::size_t c = 0; c < components; ++c) value[c] = padded_[c][place];
    return value;
  }

  void add(Index cell, Penalty& penalty) const {
    const std::size_t here = cells_.padded_index(cell);
    std::array<std::size_t, 3> next{here, here, here};
    std::array<Gap<components>, 3> gaps;
    double squared = 0;
    for (int axis = 0; axis < 3; ++axis) {
      Index neighbour = cell;
      ++neighbour[axis];
      if (!cells_.simulated(neighbour)) continue;
      next[axis] = cells_.padded_index(neighbour);
      gaps[axis] = gap(at(here), at(next[axis]));
      squared += gaps[axis].squared * inverse_square_[axis];
    }
    const auto [cost, stiffness] = unweighted(term_, squared);
    if (cells_.owned().contains(cell)) penalty.value.add(term_.cell_weight * cost);
    const double weight = penalty.stiffness[here] = term_.cell_weight * stiffness;
    for (int axis = 0; axis < 3; ++axis) {
      for (std::size_t c = 0; c < components; ++c) {
        penalty.slopes[c][next[axis]] += weight * gaps[axis].by_next[c] * inverse_square_[axis];
        penalty.slopes[c][here] += weight * gaps[axis].by_here[c] * inverse_square_[axis];
      }
    }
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
