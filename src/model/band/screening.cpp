#include "model/band/screening.hpp"

#include <algorithm>
#include <cmath>

#include "base/numerics.hpp"
#include "model/numbers/unroll.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

using Times = std::array<double, directions>;

/// A grid can't follow a steeper fall than this, in screening lengths to a cell.
constexpr double steepest = 2;

/// The step to the next cell in each direction, in mm. Nothing diffuses along a thin axis.
struct Steps {
  explicit Steps(const Grid& grid) {
    for (int axis = 0; axis < 3; ++axis) {
      thick[axis] = grid.thin(axis) ? 0 : 1;
      widest = std::max(widest, grid.spacing[axis] * thick[axis]);
      for (int d = 0; d < directions; ++d) {
        along[axis][d] = neighbourhood.cell(d)[axis] * grid.spacing[axis] * thick[axis];
        squared[d] += along[axis][d] * along[axis][d];
      }
    }
  }
  Point thick{};
  double widest = 0;
  std::array<Times, 3> along{};
  Times squared{};
};

/// D is a multiple of the identity plus a dyad, so Sherman and Morrison's formula inverts it.
void lower_to_cell(Times& least, const Steps& steps,
                   const std::array<double, tissue_parameters>& tissue) {
  const auto [sigma_l, sigma_t, x, y, z, chi, cm] = tissue;
  const double kept = x * x * steps.thick[0] + y * y * steps.thick[1] + z * z * steps.thick[2];
  const double excess = sigma_l - sigma_t;
  const double dyad = excess / (sigma_t * (x * x + y * y + z * z) + excess * kept);
  const double across = chi * cm / sigma_t;
  unroll<directions>([&](auto d) {
    const double along = x * steps.along[0][d] + y * steps.along[1][d] + z * steps.along[2][d];
    least[d] = std::min(least[d], across * (steps.squared[d] - dyad * along * along));
  });
}

double longest_time(const Steps& steps, const std::array<double, tissue_parameters>& tissue) {
  const auto [sigma_l, sigma_t, x, y, z, chi, cm] = tissue;
  return steps.widest * steps.widest * chi * cm / std::min(sigma_l, sigma_t);
}

}  // namespace

Screening::Screening(const Problem& problem, const Cells& cells, const Fields& padded)
    : tiles_(band::tiles_of(cells.owned())), longest_(tiles_.size()) {
  const FlushSubnormals flush;
  Times unknown;
  unknown.fill(INFINITY);
  times_.assign(tiles_.size(), unknown);

  std::array<double, tissue_parameters> tissue{};
  std::vector<std::pair<int, const double*>> fields;
  for (int p = 0; p < tissue_parameters; ++p) {
    const Parameter& parameter = problem.parameters[p];
    tissue[p] = parameter.uniform.value_or(0);
    if (!parameter.uniform) fields.emplace_back(p, padded.at(parameter.name).data());
  }
  const Steps steps(problem.grid);
  cells.for_each_run(cells.owned(), [&](const CellRun& run) {
    const std::size_t first = cells.padded_index(run.first);
    const std::size_t row =
        tiles_.index(band::tile_of({run.first[0], run.first[1], cells.owned().lo[2]}));
    for (int i = 0; i < run.count; ++i) {
      for (const auto& [p, values] : fields) tissue[p] = values[first + i];
      const std::size_t tile = row + (run.first[2] + i) / band::tile_side - tiles_.lo[2];
      lower_to_cell(times_[tile], steps, tissue);
      longest_[tile] = std::max(longest_[tile], longest_time(steps, tissue));
    }
  });
}

Thickness Screening::thickness(Index tile, double rate) const {
  Thickness parts{};
  std::ranges::transform(times_[tiles_.index(tile)], parts.begin(), [&](double time) {
    const double squared = time * rate;
    const double lengths = std::sqrt(squared / (1 + squared / (steepest * steepest)));
    return static_cast<std::uint16_t>(lengths > 0 ? lengths * band::tile_side * parts_per_length
                                                  : 0);
  });
  return parts;
}

double Screening::coarsest(Index tile, double rate) const {
  return std::sqrt(longest_[tiles_.index(tile)] * rate);
}

}  // namespace adhex::model
