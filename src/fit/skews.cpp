#include "fit/skews.hpp"

#include <algorithm>
#include <cmath>

#include "fit/cell_op.hpp"

namespace adhex::fit {
namespace {

// The figures behind these are in journal/intervals.md.

/// The deviation of each part of the tensor's logarithm, in a job that gives an anisotropy and in
/// one that gives none. The first is that of fibres that are about 20 degrees off.
constexpr double doubt_of_given = 0.27;
constexpr double doubt_of_none = 0.35;
/// Of the doubt's precision. It keeps a step finite where nothing is seen.
constexpr double least_precision = 0.3;
/// The field takes up all but this share of what the residuals of crossing beats would show.
constexpr double share_left = 0.05;

/// Of the skew's mean square, in the doubt's square.
constexpr double doubt_by_distance = 2;
/// A search shows only part of its anisotropy's error, so the next one goes further.
constexpr double step_gain = 1.3;
/// Of the likelihood's own deviation, which is well under its true error.
constexpr double gain_on_chance = 1.7;
/// That gain and the doubt, if no recording rules other anisotropies out. Uneven tissue can then
/// hide one from every member alike. See journal/bugs/truth-17.md.
constexpr double gain_if_open = 2.3;
constexpr double doubt_if_open = 0.4;
constexpr double most_doubts = 4;
/// With so many free points, a search's field and residuals count half.
constexpr double few_points = 15;

Factors applied(const FactorMatrix& matrix, const Factors& factors) {
  Factors product{};
  for (int i = 0; i < bearing_terms; ++i) {
    for (int j = 0; j < bearing_terms; ++j) product[i] += matrix[i][j] * factors[j];
  }
  return product;
}

FactorMatrix plus(FactorMatrix sum, const FactorMatrix& other, double on_diagonal = 0) {
  for (int i = 0; i < bearing_terms; ++i) {
    for (int j = 0; j < bearing_terms; ++j) sum[i][j] += other[i][j];
    sum[i][i] += on_diagonal;
  }
  return sum;
}

FactorMatrix inverse(const FactorMatrix& matrix) {
  FactorMatrix rows{};
  for (int i = 0; i < bearing_terms; ++i) {
    rows[i][i] = 1;
    rows[i] = solution_of(matrix, rows[i]);
  }
  return rows;
}

/// A member's draw with this covariance, by Cholesky's factor.
Factors drawn_with(FactorMatrix covariance, int member) {
  Factors drawn{};
  for (int k = 0; k < bearing_terms; ++k) {
    const Factors column = covariance[k];
    if (!(column[k] > 0)) continue;
    for (int i = k; i < bearing_terms; ++i) {
      drawn[i] += balanced_sign(member, 15 - k) * column[i] / std::sqrt(column[k]);
      for (int j = k; j < bearing_terms; ++j) covariance[i][j] -= column[i] * column[j] / column[k];
    }
  }
  return drawn;
}

/// For factors that count in these units.
Likelihood in_units(Likelihood of, const Factors& units) {
  for (int i = 0; i < bearing_terms; ++i) {
    of.pull[i] *= units[i];
    for (int j = 0; j < bearing_terms; ++j) of.precision[i][j] *= units[i] * units[j];
  }
  return of;
}

/// With few points, any anisotropy leaves a flat field and no residuals.
FactorMatrix as_told_by(double free_points, FactorMatrix precision) {
  const double square = free_points > 0 ? free_points * free_points : 0;
  for (Factors& row : precision) {
    for (double& part : row) part *= square / (square + few_points * few_points);
  }
  return precision;
}

/// Each factor's deviation before any recording. A job that is far off is doubted by as much.
Factors doubts_of(const Settings& settings, const Grid& grid, const Factors& last, bool is_open) {
  const double square = squared_size(last);
  const bool is_isotropic = settings.sampling.value().is_isotropic;
  const double usual = is_isotropic ? doubt_of_none : doubt_of_given;
  const double axes = long_axes(grid);
  const double by_distance = std::sqrt(std::clamp(doubt_by_distance * square / (axes * axes),
                                                  usual * usual, doubt_of_none * doubt_of_none));
  const double doubt = is_open ? doubt_if_open : by_distance;
  Factors doubts{};
  if (!is_isotropic) doubts[along_fibre] = doubt;
  if (std::ranges::any_of(settings.unknowns, &Unknown::is_fibre)) return doubts;
  constexpr std::array<std::pair<int, int>, along_fibre> pairs{
      {{0, 0}, {1, 1}, {2, 2}, {0, 1}, {0, 2}, {1, 2}}};
  for (int i = 0; i < along_fibre; ++i) {
    const auto [one, other] = pairs.at(i);
    if (!grid.thin(one) && !grid.thin(other)) doubts[i] = doubt * (one == other ? 1 : std::sqrt(2));
  }
  return doubts;
}

}  // namespace

// A search puts part of a wrong anisotropy into its field, and leaves the rest in its residuals. So
// the two steps add up, and so do their errors. What beats that cross show is known besides.
Factors next_skew(const Settings& settings, const Grid& grid, int member, const Factors& last,
                  const FlatterRivals& by_field, const CloserRivals& by_residuals,
                  double free_points, bool is_open) {
  if (long_axes(grid) < 2) return {};
  is_open = is_open || free_points < few_points;
  const Factors doubts = doubts_of(settings, grid, last, is_open);
  const Likelihood field = in_units(by_field.likelihood(), doubts);
  const Likelihood residuals = in_units(by_residuals.likelihood(), doubts);
  const FactorMatrix crossing =
      in_units({by_field.crossing(share_left * by_residuals.precision_of_level())}, doubts)
          .precision;
  const FactorMatrix of_field = inverse(plus(field.precision, {}, least_precision));
  const FactorMatrix of_residuals = inverse(plus(residuals.precision, {}, least_precision));
  const Factors in_field =
      solution_of(plus(field.precision, crossing, least_precision), field.pull);
  const Factors in_residuals = applied(of_residuals, residuals.pull);
  const FactorMatrix of_both = as_told_by(free_points, inverse(plus(of_field, of_residuals)));

  // The true field may follow the bearings by chance, and does so alike in all members.
  const Factors chance = drawn_with(of_both, member);
  const double gain = is_open ? gain_if_open : gain_on_chance;
  Factors shown{};
  Factors apart{};
  for (int i = 0; i < bearing_terms; ++i) {
    if (doubts[i] == 0) continue;
    shown[i] = last[i] / doubts[i] + step_gain * (in_field[i] + in_residuals[i]);
    apart[i] = balanced_sign(member, 1 + i) + gain * chance[i] - shown[i];
  }
  const Factors unseen = solution_of(plus(of_both, crossing, 1), apart);
  Factors skew{};
  for (int i = 0; i < bearing_terms; ++i)
    skew[i] = doubts[i] * std::clamp(shown[i] + unseen[i], -most_doubts, most_doubts);
  return without_mean(skew, grid);
}

}  // namespace adhex::fit
