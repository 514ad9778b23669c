#include "fit/smoother.hpp"

#include <bit>
#include <cmath>

#include "fit/registers.hpp"
#include "grid/places.hpp"

namespace adhex::fit {
namespace {

constexpr std::size_t sides = 6;

/// An entry of -L. A side that has no neighbour has the weight 0.
struct Link {
  std::uint32_t neighbour;  ///< Its place in a padded vector.
  float weight;

  static Link unpack(double bits) { return std::bit_cast<Link>(bits); }
  double pack() const { return std::bit_cast<double>(*this); }
};

/// weigh(lower, upper) takes two neighbours' padded places, and is multiplied by 1 / spacing^2.
Values make_links(const Cells& cells, const auto& weigh) {
  Values links(sides * cells.owned_count());
  const Places own = places_seen(cells, cells.owned(), 0, 0);
  for (std::size_t side = 0; side < sides; ++side) {
    const int axis = static_cast<int>(side / 2);
    const bool above = side % 2 == 1;
    const double h = cells.grid().spacing[axis];
    const Places beside = places_seen(cells, cells.owned(), axis, above ? 1 : -1);
    for (std::size_t i = 0; i < own.size(); ++i) {
      if (beside[i] == beyond_the_tissue) continue;
      const double weight = (above ? weigh(own[i], beside[i]) : weigh(beside[i], own[i])) / (h * h);
      links[sides * i + side] = Link{beside[i], static_cast<float>(weight)}.pack();
    }
  }
  return links;
}

}  // namespace

double neighbourhood(const Grid& grid) {
  double sum = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) sum += 2 / (grid.spacing[axis] * grid.spacing[axis]);
  }
  return sum;
}

void set_links(const Values& stiffness, std::span<const Values> fibres, const Cells& cells,
               Registers& registers) {
  const Values& links = registers[links_name] =
      make_links(cells, [&](std::size_t lower, std::size_t upper) {
        double cosine = 0;
        for (const Values& part : fibres) cosine += part[lower] * part[upper];
        return cosine < 0 ? -stiffness[lower] : stiffness[lower];
      });
  Values& pivots = registers[pivot_name] = registers.read(mass_name);
  for (std::size_t i = 0; i < links.size(); ++i) {
    pivots[i / sides] += std::abs(Link::unpack(links[i]).weight);
  }
}

void sweep(const Sweep& op, const Values& padded, Registers& registers) {
  const Values& links = registers.read(links_name);
  const Values& mass = registers.read(mass_name);
  const Values& pivots = registers.read(pivot_name);
  const Values& source = registers.read(source_name);
  if (op.momentum == 0) registers[change_name].assign(source.size(), 0);
  const auto [solution, of_solution] = registers.with_parity(solution_name);
  const auto [change, of_change] = registers.with_parity(change_name);
  Parity moved = 0;
  Parity changed = 0;
  for (std::size_t i = 0; i < solution.size(); ++i) {
    if (std::isinf(mass[i])) continue;
    double residual = source[i] - mass[i] * solution[i];
    for (std::size_t side = 0; side < sides; ++side) {
      const Link link = Link::unpack(links[sides * i + side]);
      // A flipped bit in the links is found only after they have been used.
      const std::size_t neighbour = std::min<std::size_t>(link.neighbour, padded.size() - 1);
      residual += link.weight * padded[neighbour] - std::abs(link.weight) * solution[i];
    }
    replace(change[i], op.momentum * change[i] + op.gain * residual / pivots[i], changed);
    replace(solution[i], solution[i] + change[i], moved);
  }
  of_solution ^= moved;
  of_change ^= changed;
}

}  // namespace adhex::fit
