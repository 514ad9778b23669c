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

// The figures behind these are in journal/rival-explanations.md and anisotropy-standing.md.

/// Of the tissue's radius.
constexpr double bin_share = 0.2;
constexpr std::int64_t most_bins = 8192;
/// A slope by the radius under this counts as its square, so that the variation is smooth.
constexpr double rounded_slope = 0.1;
constexpr int reweightings = 20;
/// A better rival changes the field by this RMS, and saves so much of its mean slope by the radius.
constexpr double least_spread = 0.06;
constexpr double least_flattening = 0.035;
/// Chance saves more of an uneven field's: up to this share of it, and at most this much.
constexpr double share_by_chance = 0.09;
constexpr double most_by_chance = 0.1;
/// Most rivals that change the field by this RMS are true.
constexpr double plausible_spread = 0.04;
/// A field leans if its flattest rival conducts this share better along one direction than in the
/// mean. The field's steps hide nine tenths of a true one. See journal/bugs/truth-15.md.
constexpr double least_lean = 0.03;
/// The logarithm of the factor of 1.5 by which a rival differs much. It is ruled out if it adds
/// that much to the slope, or if its factors in the beats differ by that RMS.
constexpr double much = 0.405;
constexpr double most_added = 0.15;
constexpr double least_crossing = 0.07;
/// The variances of the noise that a rival must save, beyond one for each of its numbers.
constexpr double plausible_saving = 3;
constexpr double telling_saving = 7;
/// Those that a rival must add in the same field to show. A fit takes up all but a few in 100.
constexpr double least_shown = 500;
/// Of the residuals' variance. With many points, the regulariser's bias alone gives less.
constexpr double least_share_saved = 0.01;

/// A field's flatness counts as that of so many slopes. See journal/intervals.md.
constexpr double independent_slopes = 20;

constexpr int terms = bearing_terms;
constexpr Factors isotropic{1, 1, 1};

/// A bin's sums over its cells that have a front.
enum BinSum : std::uint8_t { count, level, first_term, bin_sums = first_term + terms };
using Bin = std::array<double, bin_sums>;

/// A regression's sums are the products of each two of these, with the weights; and then those of
/// each with the weighted residuals.
constexpr int regressors = 1 + terms;

Factors terms_of(const Point& s) {
  const double square = dot(s, s);
  Factors products{s[0] * s[0], s[1] * s[1], s[2] * s[2], s[0] * s[1], s[0] * s[2], s[1] * s[2]};
  for (double& product : products) product /= square;
  return products;
}

/// Calls visit(a cell that has a front, its place, its terms).
void for_each_bearing(const Values& times, const std::vector<std::string>& fibre_names,
                      const Cells& cells, const Registers& registers, const auto& visit) {
  std::vector<const Values*> fibres;
  for (const std::string& name : fibre_names) fibres.push_back(&registers.read(name));
  for_each_slope(times, cells, [&](Index cell, std::size_t i, const Point& s) {
    if (!(dot(s, s) > 0)) return;
    Point fibre{};
    for (std::size_t axis = 0; axis < fibres.size(); ++axis) fibre.at(axis) = (*fibres[axis])[i];
    Factors own = terms_of(s);
    if (const double along = dot(fibre, s); along != 0)
      own[along_fibre] = along * along / dot(fibre, fibre) / dot(s, s);
    visit(cell, i, own);
  });
}

double product_of(const Factors& one, const Factors& other) {
  return std::inner_product(one.begin(), one.end(), other.begin(), 0.0);
}

double square_in(const FactorMatrix& matrix, const Factors& factors) {
  double square = 0;
  for (int i = 0; i < terms; ++i) square += factors[i] * product_of(matrix[i], factors);
  return square;
}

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

/// The quadratic that touches the patches' summed variation from above, at these factors.
Likelihood reweighted(const Factors& factors, const std::vector<Patch>& patches) {
  Likelihood sums;
  auto& [matrix, right] = sums;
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
  return sums;
}

/// The factors with the least variation, by reweighted least squares.
Factors flattest(const std::vector<Patch>& patches) {
  Factors best{};
  for (int step = 0; step < reweightings; ++step) {
    const auto [matrix, right] = reweighted(best, patches);
    best = solution_of(matrix, right);
  }
  return best;
}

double mean_over(const std::vector<Patch>& patches, const auto& value_of) {
  double cells = 0;
  double sum = 0;
  for (const Patch& patch : patches) {
    cells += patch.cells;
    sum += patch.cells * value_of(patch);
  }
  return sum / cells;
}

/// Tissue that conducts `much` better or worse along one direction, or along the given fibres.
std::vector<Factors> far_rivals(const Grid& grid, bool has_fibres) {
  std::vector<Factors> shapes;
  if (has_fibres) shapes.emplace_back()[along_fibre] = 1;
  Box steps;
  for (int axis = 0; axis < 3; ++axis) {
    steps.lo[axis] = grid.thin(axis) ? 0 : -2;
    steps.hi[axis] = 1 - steps.lo[axis];
  }
  steps.for_each([&](Index step) {
    if (step <= Index{}) return;  // Its opposite is the same direction.
    Factors& shape = shapes.emplace_back(terms_of({1.0 * step[0], 1.0 * step[1], 1.0 * step[2]}));
    for (int mixed = 3; mixed < along_fibre; ++mixed) shape[mixed] *= 2;
  });
  std::vector<Factors> rivals;
  for (const Factors& shape : shapes) {
    for (const double size : {much, -much}) {
      for (double& factor : rivals.emplace_back(shape)) factor *= size;
    }
  }
  return rivals;
}

}  // namespace

int long_axes(const Grid& grid) {
  return static_cast<int>(std::ranges::count_if(grid.shape, [](int cells) { return cells > 1; }));
}

Factors without_mean(Factors factors, const Grid& grid) {
  double axes = 0;
  double mean = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) mean += (factors[axis] - mean) / ++axes;
  }
  for (int axis = 0; axis < 3; ++axis) factors[axis] = grid.thin(axis) ? 0 : factors[axis] - mean;
  return factors;
}

double squared_size(const Factors& factors) {
  double square = 0;
  for (int i = 0; i < along_fibre; ++i) square += factors[i] * factors[i] / (i < 3 ? 1 : 2);
  return square;
}

// The terms add up to 1, and some tissue has no bearing along an axis.
Factors solution_of(FactorMatrix matrix, Factors right) {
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
  std::map<std::size_t, Bin> own;
  const auto add = [&](Index cell, std::size_t i, const Factors& products) {
    if (!(field[i] > 0)) return;
    for (int axis = 0; axis < 3; ++axis) cell[axis] /= op.bin[axis];
    Bin& bin = own[place_of(cell, bins)];
    bin[count] += 1;
    bin[level] += model::log(field[i]);
    for (int term = 0; term < terms; ++term) bin[first_term + term] += products[term];
  };
  for_each_bearing(times, op.fibres, cells, registers, add);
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

std::vector<ExactSum> regress_on_bearings(const RegressOnBearings& op, const Values& times,
                                          const Cells& cells, const Registers& registers) {
  const Values& weights = registers.read(op.weights);
  const Values& residuals = registers.read(op.weighted_residuals);
  Values sums(static_cast<std::size_t>(regressors + 1) * regressors);
  const auto add = [&](Index cell, std::size_t i, const Factors& products) {
    if (weights[i] == 0) return;
    const double taken = times[cells.padded_index(cell)] - op.start;
    std::array<double, regressors> row{1};
    for (int term = 0; term < terms; ++term) row[1 + term] = taken * products[term];
    auto sum = sums.begin();
    for (const double left : row) {
      for (const double right : row) *sum++ += weights[i] * left * right;
    }
    for (const double right : row) *sum++ += residuals[i] * right;
  };
  for_each_bearing(times, op.fibres, cells, registers, add);
  return std::vector<ExactSum>(sums.begin(), sums.end());
}

void FlatterRivals::add_beat(const Values& sums) {
  sums_.resize(sums.size());
  std::ranges::transform(sums_, sums, sums_.begin(), std::plus());
  for (std::size_t bin = 0; bin < sums.size(); bin += bin_sums) {
    for (int i = 0; i < terms && sums[bin + count] > 0; ++i) {
      for (int j = 0; j < terms; ++j)
        products_[i][j] +=
            sums[bin + first_term + i] * sums[bin + first_term + j] / sums[bin + count];
    }
  }
}

Standing FlatterRivals::standing(const CloserRivals& by_residuals) const {
  if (sums_.empty() || long_axes(grid_) < 2) return Standing::ruled_out;
  const std::vector<Patch> patches = patches_of(sums_, grid_, radius_);
  if (patches.empty()) return Standing::ruled_out;
  const auto variation = [&](const Factors& factors) {
    return mean_over(patches, [&](const Patch& patch) { return patch.variation(factors); });
  };
  const auto mean_square = [&](const Factors& factors, double about) {
    return mean_over(patches, [&](const Patch& patch) {
      const double apart = factor_in(patch.mean, factors) - about;
      return apart * apart;
    });
  };
  const Factors best = flattest(patches);
  const double mean = mean_over(patches, [&](const Patch& at) { return factor_in(at.mean, best); });
  const double spread = std::sqrt(mean_square(best, mean));
  const double own = variation({});
  const double by_chance =
      std::clamp(share_by_chance * (own - rounded_slope), least_flattening, most_by_chance);
  if (spread > least_spread && own - variation(best) > by_chance) return Standing::better;
  if (spread > plausible_spread) return Standing::plausible;

  double cells = 0;
  for (const Patch& patch : patches) cells += patch.cells;
  const auto does_as_well = [&](const Factors& rival) {
    const double between_beats = square_in(products_, rival) / cells - mean_square(rival, 0);
    if (between_beats > least_crossing * least_crossing && by_residuals.would_show(rival))
      return false;
    return variation(rival) < own + most_added;
  };
  const bool has_fibres = products_[along_fibre][along_fibre] > 0;
  return std::ranges::any_of(far_rivals(grid_, has_fibres), does_as_well) ? Standing::unseen
                                                                          : Standing::ruled_out;
}

bool FlatterRivals::leans() const {
  if (sums_.empty()) return false;
  std::vector<Patch> patches = patches_of(sums_, grid_, radius_);
  for (Patch& patch : patches) {
    for (Bin& slope : patch.slopes) slope[first_term + along_fibre] = 0;
  }
  const Factors best = without_mean(flattest(patches), grid_);
  return std::sqrt(squared_size(best) / 2) > least_lean;
}

Likelihood FlatterRivals::likelihood() const {
  if (sums_.empty()) return {};
  const std::vector<Patch> patches = patches_of(sums_, grid_, radius_);
  if (patches.empty()) return {};
  const Factors best = flattest(patches);
  double variation = 0;
  for (const Patch& patch : patches) variation += patch.cells * patch.variation(best);
  Likelihood found = reweighted(best, patches);
  for (int i = 0; i < terms; ++i) {
    found.pull[i] *= independent_slopes / variation;
    for (double& part : found.precision[i]) part *= independent_slopes / variation;
  }
  return found;
}

FactorMatrix FlatterRivals::crossing(double times) const {
  FactorMatrix between = products_;
  double cells = 0;
  for (std::size_t bin = 0; bin < sums_.size(); bin += bin_sums) {
    cells += sums_[bin + count];
    for (int i = 0; i < terms && sums_[bin + count] > 0; ++i) {
      for (int j = 0; j < terms; ++j)
        between[i][j] -=
            sums_[bin + first_term + i] * sums_[bin + first_term + j] / sums_[bin + count];
    }
  }
  for (Factors& row : between) {
    for (double& part : row) part *= cells > 0 ? times / cells : 0;
  }
  return between;
}

// Each beat has an offset of its own, so the sums count from their means.
void CloserRivals::add_beat(const Values& sums, double points, double noise) {
  const auto sum = [&](std::size_t row, std::size_t column) {
    return sums.at(row * regressors + column);
  };
  const double weight = sum(0, 0);
  if (!(weight > 0)) return;
  const auto centred = [&](int row, int column) {
    return points / (weight * noise * noise) *
           (sum(row, column) - sum(row, 0) * sum(0, column) / weight);
  };
  points_ += points;
  for (int i = 0; i < terms; ++i) {
    right_[i] += centred(regressors, 1 + i);
    for (int j = 0; j < terms; ++j) matrix_[i][j] += centred(1 + i, 1 + j);
  }
}

bool CloserRivals::would_show(const Factors& rival) const {
  const double of_all = square_in(matrix_, isotropic);
  double with_all = 0;
  for (int i = 0; i < terms; ++i) with_all += rival[i] * product_of(matrix_[i], isotropic);
  // Times go as the conductivity to the power -1/2.
  return of_all > 0 && (square_in(matrix_, rival) - with_all * with_all / of_all) / 4 > least_shown;
}

// Times go as the conductivity to the power -1/2.
double CloserRivals::precision_of_level() const { return square_in(matrix_, isotropic) / 4; }

Likelihood CloserRivals::likelihood() const {
  const double of_all = square_in(matrix_, isotropic);
  if (!(of_all > 0)) return {};
  Likelihood found;
  for (int i = 0; i < terms; ++i) {
    const double share = product_of(matrix_[i], isotropic) / of_all;
    found.pull[i] = (right_[i] - share * product_of(right_, isotropic)) / 2;
    for (int j = 0; j < terms; ++j)
      found.precision[i][j] = (matrix_[i][j] - share * product_of(matrix_[j], isotropic)) / 4;
  }
  return found;
}

// What a change of all speeds would save is no part of an anisotropy's.
Standing CloserRivals::standing(const Grid& grid) const {
  const double of_all = square_in(matrix_, isotropic);
  if (!(of_all > 0)) return Standing::ruled_out;
  const double on_all = product_of(right_, isotropic);
  const int axes = long_axes(grid);
  const int numbers = axes * (axes + 1) / 2 - (matrix_[along_fibre][along_fibre] > 0 ? 0 : 1);
  const double saved = product_of(solution_of(matrix_, right_), right_) - on_all * on_all / of_all;
  if (saved < least_share_saved * points_) return Standing::ruled_out;
  if (saved > numbers + telling_saving) return Standing::better;
  return saved > numbers + plausible_saving ? Standing::plausible : Standing::ruled_out;
}

}  // namespace adhex::fit
