#include "model/band/screening.hpp"

#include <algorithm>
#include <cmath>

#include "base/numerics.hpp"
#include "model/grain.hpp"
#include "model/numbers/math.hpp"
#include "model/numbers/unroll.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

using Times = std::array<double, directions>;

/// A grid can't follow a steeper fall than this, in screening lengths to a cell.
constexpr double steepest = 2;
/// Nor a greater ratio of two conductivities: a grid and its elements' means blur the fibres.
constexpr double greatest_ratio = 10;

/// The step to the next cell in each direction, in mm. Nothing diffuses along a thin axis.
struct Steps {
  explicit Steps(const Grid& grid) {
    for (int axis = 0; axis < 3; ++axis) {
      thick[axis] = grid.thin(axis) ? 0 : 1;
      widest = std::max(widest, grid.spacing[axis] * thick[axis]);
      stiffness[axis] = 4 * thick[axis] / (grid.spacing[axis] * grid.spacing[axis]);
      for (int d = 0; d < directions; ++d) {
        along[axis][d] = neighbourhood.cell(d)[axis] * grid.spacing[axis] * thick[axis];
        squared[d] += along[axis][d] * along[axis][d];
      }
    }
  }
  Point thick{};
  Point stiffness{};  ///< Of the shortest wave along each axis, for a diffusivity of 1.
  double widest = 0;
  std::array<Times, 3> along{};
  Times squared{};
};

/// D is a multiple of the identity plus a dyad, so Sherman and Morrison's formula inverts it.
void lower_to_cell(Times& least, const Steps& steps,
                   const std::array<double, tissue_parameters>& tissue) {
  const auto [given_l, given_t, x, y, z, chi, cm] = tissue;
  const double sigma_l = std::max(given_l, given_t / greatest_ratio);
  const double sigma_t = std::max(given_t, given_l / greatest_ratio);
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

void raise_to_cell(Screening::Stiffness& stiffness, const Steps& steps, Quadrature quadrature,
                   const std::array<double, tissue_parameters>& tissue) {
  const auto [sigma_l, sigma_t, x, y, z, chi, cm] = tissue;
  const auto [a, b, c] = steps.stiffness;
  const double along = (a * x * x + b * y * y + c * z * z) / (x * x + y * y + z * z);
  const double finest = std::max({a, b, c});
  const double most = quadrature == Quadrature::gauss
                          ? sigma_t * finest + std::max(sigma_l - sigma_t, 0.0) * along
                          : sigma_t * (a + b + c) + (sigma_l - sigma_t) * along;
  const double least = std::min(sigma_l, sigma_t) * 4 / (steps.widest * steps.widest);
  stiffness.most = std::fmax(stiffness.most, most / (chi * cm));
  stiffness.least_ratio = std::fmin(stiffness.least_ratio, least / most);
}

/// The fewest e-folds from a cell to the next. They solve the step's equation for a wave that
/// changes sign along the stiffest axis, and that stands still or changes sign with each step.
double fall_of_short_waves(const Screening::Stiffness& stiffness, double rate, double most_rate,
                           double dt) {
  constexpr double most_cosh = 1000;
  const auto [most, ratio] = stiffness;
  const double standing = (2 + ratio / 2 + 3 * rate / most) / (1 - ratio / 2);
  const double swinging = 3 * (2 / dt - most_rate) / most - 2;
  const double cosh = std::fmax(std::fmin(std::fmin(standing, swinging), most_cosh), 1);
  return log(cosh + std::sqrt(cosh * cosh - 1));
}

double time_of(const Times& times, Index step) {
  const std::size_t d = neighbourhood.index(step);
  return times[std::min(d, neighbourhood.size() - 1 - d)];
}

/// A path of steps from tile to tile zigzags, and so is longer than a straight one: between two
/// directions, by up to 1 / cos of half their angle, which strong anisotropy makes nearly 180
/// degrees. Returns the least cos^2 between `step` and those next to it.
double straightness(const Times& times, Index step) {
  double least = 1;
  neighbourhood.for_each([&](Index other) {
    const Index turn = other - step;
    const auto dot = [](Index a, Index b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; };
    const int shared = std::min(dot(step, step), dot(other, other));
    if (shared == 0 || dot(step, other) != shared || other == step) return;
    const double a = time_of(times, step);
    const double b = time_of(times, other);
    if (a * b > 0) least = std::min(least, (a + b - time_of(times, turn)) / (2 * std::sqrt(a * b)));
  });
  return std::max((1 + least) / 2, 0.0);
}

}  // namespace

Screening::Screening(const Problem& problem, const Cells& cells, const Fields& padded)
    : tiles_(band::tiles_of(cells.owned())),
      dt_(problem.dt),
      longest_(tiles_.size()),
      stiffness_(tiles_.size()) {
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
  thick_axes_ = static_cast<int>(std::ranges::count(steps.thick, 1));
  cells.for_each_run(cells.owned(), [&](const CellRun& run) {
    const std::size_t first = cells.padded_index(run.first);
    const std::size_t row =
        tiles_.index(band::tile_of({run.first[0], run.first[1], cells.owned().lo[2]}));
    for (int i = 0; i < run.count; ++i) {
      for (const auto& [p, values] : fields) tissue[p] = values[first + i];
      const std::size_t tile = row + (run.first[2] + i) / band::tile_side - tiles_.lo[2];
      lower_to_cell(times_[tile], steps, tissue);
      longest_[tile] = std::max(longest_[tile], longest_time(steps, tissue));
      raise_to_cell(stiffness_[tile], steps, problem.quadrature, tissue);
    }
  });
  parity_ = guarded().actual_parity();
}

Guarded Screening::guarded() const {
  Guarded all{"tiles", parity_};
  all.add(std::span(&tiles_, 1));
  all.add(times_);
  all.add(longest_);
  all.add(stiffness_);
  all.add(std::span(&dt_, 1));
  all.add(std::span(&thick_axes_, 1));
  return all;
}

Thickness Screening::thickness(Index tile, double rate, double most_rate) const {
  Thickness least;
  const Times& times = times_[tiles_.index(tile)];
  for (int d = 0; d < directions; ++d) {
    const double kept = straightness(times, neighbourhood.cell(d));
    least.discount = std::min(least.discount, std::sqrt(kept));
    const double squared = times[d] * kept * rate;
    const double lengths = std::sqrt(squared / (1 + squared / (steepest * steepest)));
    least.parts[d] =
        static_cast<std::uint16_t>(lengths > 0 ? lengths * band::tile_side * parts_per_length : 0);
  }
  const double fall = fall_of_short_waves(stiffness_[tiles_.index(tile)], rate, most_rate, dt_);
  least.short_parts = static_cast<int>(fall * band::tile_side * parts_per_length);
  return least;
}

// It is the sum of the magnitudes that the steps leave of a 1. Strong fibres along an axis give the
// most negative weights, so it takes those. The result is even, so one octant stands for all.
double Screening::growth_of_flips(Index tile, double rate) const {
  constexpr int steps = 4;
  static_assert(rounds_voltage_after(steps - 1) && !rounds_voltage_after(steps / 2 - 1));
  constexpr int side = steps + 2;
  constexpr Box octant{{}, {side, side, side}};
  constexpr Box offsets{{}, {2, 2, 2}};
  const auto [most, ratio] = stiffness_[tiles_.index(tile)];
  std::array<double, 8> weights{1 - dt_ * rate};
  offsets.for_each([&](Index offset) {
    for (int axis = 0; axis < thick_axes_; ++axis) {
      double weight = dt_ * most / 4 * (axis == 0 ? 1 : ratio) * (offset[axis] == 0 ? -2 : 1);
      for (int other = 0; other < 3; ++other) {
        const double beside = other < thick_axes_ ? 1.0 / 6 : 0;
        if (other != axis) weight *= offset[other] == 0 ? 1 - 2 * beside : beside;
      }
      weights[offsets.index(offset)] += weight;
    }
  });
  const auto mirrored = [](Index at) {
    return Index{std::abs(at[0]), std::abs(at[1]), std::abs(at[2])};
  };
  std::array<double, std::size_t{side} * side * side> values{1};
  for (int step = 1; step <= steps; ++step) {
    const auto before = values;
    Box{{}, {step + 1, step + 1, step + 1}}.for_each([&](Index cell) {
      double sum = 0;
      neighbourhood.for_each([&](Index offset) {
        sum += weights[offsets.index(mirrored(offset))] *
               before[octant.index(mirrored(cell + offset))];
      });
      values[octant.index(cell)] = sum;
    });
  }
  double sum = 0;
  octant.for_each([&](Index cell) {
    const int images = 1 << ((cell[0] > 0) + (cell[1] > 0) + (cell[2] > 0));
    sum += images * std::abs(values[octant.index(cell)]);
  });
  return sum;
}

double Screening::coarsest(Index tile, double rate) const {
  return std::sqrt(longest_[tiles_.index(tile)] * rate);
}

}  // namespace adhex::model
