#include "fit/bearings.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "fit/fibre.hpp"
#include "fit/registers.hpp"
#include "fit/signatures.hpp"
#include "model/problem.hpp"

namespace adhex::fit {
namespace {

// The figures behind these are in journal/rival-explanations.md.

/// Of the tissue's radius.
constexpr double bin_share = 0.2;
constexpr std::int64_t most_bins = 8192;
/// A slope by the radius under this counts as its square, so that the variation is smooth.
constexpr double rounded_slope = 0.1;
constexpr int reweightings = 20;
constexpr double least_spread = 0.06;
constexpr double least_flattening = 0.035;

/// A bin's sums over its cells that have a front. The terms are the six products of the bearing's
/// parts, and its square along the given fibre, which stands for a wrong ratio of conductivities.
enum BinSum : std::uint8_t { count, level, first_term, terms = 7, bin_sums = first_term + terms };
using Bin = std::array<double, bin_sums>;
using Factors = std::array<double, terms>;

Box bins_of(const Grid& grid, Index bin) {
  Box bins;
  for (int axis = 0; axis < 3; ++axis) bins.hi[axis] = (grid.shape[axis] - 1) / bin[axis] + 1;
  return bins;
}

std::size_t place_of(Index bin, const Box& bins) {
  return (static_cast<std::size_t>(bin[0]) * bins.hi[1] + bin[1]) * bins.hi[2] + bin[2];
}

double factor_in(const Bin& bin, const Factors& factors) {
  return std::inner_product(factors.begin(), factors.end(), bin.begin() + first_term, 0.0);
}

/// Of a symmetric matrix. The terms add up to 1, and some tissue has no bearing along an axis, so a
/// slight ridge holds what no bin shows.
Factors solution_of(std::array<Factors, terms> matrix, Factors right) {
  constexpr double ridge = 1e-6;
  double trace = 0;
  for (int i = 0; i < terms; ++i) trace += matrix[i][i];
  if (!(trace > 0)) return {};
  for (int i = 0; i < terms; ++i) matrix[i][i] += ridge * trace;
  for (int pivot = 0; pivot < terms; ++pivot) {
    for (int row = 0; row < terms; ++row) {
      if (row == pivot) continue;
      const double factor = matrix[row][pivot] / matrix[pivot][pivot];
      for (int i = 0; i < terms; ++i) matrix[row][i] -= factor * matrix[pivot][i];
      right[row] -= factor * right[pivot];
    }
  }
  for (int i = 0; i < terms; ++i) right[i] /= matrix[i][i];
  return right;
}

/// A bin's means, and their slopes by the radius towards the next bins.
struct Patch {
  double cells = 0;
  Bin mean{};
  std::vector<Bin> slopes;

  double variation(const Factors& factors) const {
    double square = rounded_slope * rounded_slope;
    for (const Bin& slope : slopes) {
      const double left = slope[level] - factor_in(slope, factors);
      square += left * left;
    }
    return std::sqrt(square);
  }
};

std::vector<Patch> patches_of(const Values& sums, const Grid& grid, double radius) {
  const Index size = bearing_bin(grid, radius);
  const Box bins = bins_of(grid, size);
  const auto sum = [&](Index bin, int of) { return sums.at(place_of(bin, bins) * bin_sums + of); };
  std::vector<Patch> patches;
  bins.for_each([&](Index bin) {
    if (sum(bin, count) == 0) return;
    Patch& patch = patches.emplace_back(Patch{sum(bin, count)});
    for (int of = 0; of < bin_sums; ++of) patch.mean[of] = sum(bin, of) / patch.cells;
    for (int axis = 0; axis < 3; ++axis) {
      Index next = bin;
      ++next[axis];
      if (!bins.contains(next) || sum(next, count) == 0) continue;
      Bin& slope = patch.slopes.emplace_back();
      for (int of = 0; of < bin_sums; ++of) {
        slope[of] = (sum(next, of) / sum(next, count) - patch.mean[of]) * radius /
                    (size[axis] * grid.spacing[axis]);
      }
    }
  });
  return patches;
}

/// One step of reweighted least squares towards the least variation.
Factors flatter_than(const Factors& factors, const std::vector<Patch>& patches) {
  std::array<Factors, terms> matrix{};
  Factors right{};
  for (const Patch& patch : patches) {
    const double weight = patch.cells / patch.variation(factors);
    for (const Bin& slope : patch.slopes) {
      for (int i = 0; i < terms; ++i) {
        const double part = weight * slope[first_term + i];
        right[i] += part * slope[level];
        for (int j = 0; j < terms; ++j) matrix[i][j] += part * slope[first_term + j];
      }
    }
  }
  return solution_of(matrix, right);
}

}  // namespace

Index bearing_bin(const Grid& grid, double radius) {
  constexpr double growth = 1.25;
  for (double width = std::max(bin_share * radius, std::ranges::min(grid.spacing));;
       width *= growth) {
    Index bin;
    for (int axis = 0; axis < 3; ++axis)
      bin[axis] = std::max(static_cast<int>(std::lround(width / grid.spacing[axis])), 1);
    if (std::cmp_less_equal(bins_of(grid, bin).size(), most_bins)) return bin;
  }
}

PackedSums sum_bearings(const SumBearings& op, const Values& times, const Cells& cells,
                        const Registers& registers) {
  const Box bins = bins_of(cells.grid(), op.bin);
  const Values& field = registers.read(op.field);
  std::vector<const Values*> fibres;
  for (const std::string& name : op.fibres) fibres.push_back(&registers.read(name));
  std::map<std::size_t, Bin> own;
  cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
    const Point s = slope_at(cell, times, cells);
    const double square = dot(s, s);
    if (!(square > 0 && field[i] > 0)) return;
    Point fibre{};
    for (std::size_t axis = 0; axis < fibres.size(); ++axis) fibre.at(axis) = (*fibres[axis])[i];
    const double along = dot(fibre, s);
    const Factors products{s[0] * s[0],
                           s[1] * s[1],
                           s[2] * s[2],
                           s[0] * s[1],
                           s[0] * s[2],
                           s[1] * s[2],
                           along == 0 ? 0 : along * along / dot(fibre, fibre)};
    for (int axis = 0; axis < 3; ++axis) cell[axis] /= op.bin[axis];
    Bin& bin = own[place_of(cell, bins)];
    bin[count] += 1;
    bin[level] += model::log(field[i]);
    for (int term = 0; term < terms; ++term) bin[first_term + term] += products[term] / square;
  });
  PackedSums sums;
  std::size_t next = 0;
  for (const auto& [place, bin] : own) {
    PackedSums gap;
    gap.pad_to((place - std::exchange(next, place + 1)) * bin_sums);
    sums.append(gap);
    for (const double sum : bin) sums.push_back(ExactSum(sum));
  }
  sums.pad_to(bins.size() * bin_sums);
  return sums;
}

bool RivalTensor::explains_the_field() const {
  return spread > least_spread && flattening > least_flattening;
}

RivalTensor rival_tensor(const Values& sums, const Grid& grid, double radius) {
  const std::vector<Patch> patches = patches_of(sums, grid, radius);
  if (patches.empty()) return {};
  Factors factors{};
  for (int step = 0; step < reweightings; ++step) factors = flatter_than(factors, patches);
  double cells = 0;
  double sum = 0;
  double squares = 0;
  double saved = 0;
  for (const Patch& patch : patches) {
    const double factor = factor_in(patch.mean, factors);
    cells += patch.cells;
    sum += patch.cells * factor;
    squares += patch.cells * factor * factor;
    saved += patch.cells * (patch.variation({}) - patch.variation(factors));
  }
  return {std::sqrt(std::max(squares / cells - sum * sum / (cells * cells), 0.0)), saved / cells};
}

}  // namespace adhex::fit
