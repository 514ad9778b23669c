// Whether a fitted field is really an anisotropy that the job lacks.
//
// A front shows only the conductivity in its own direction, its *bearing* n. So tissue whose tensor
// is wrong by one factor exp(n' C n) can be matched by a field that follows the bearings, and no
// residual shows that. The rival tissue has the tensor, and the field without that factor. It gives
// the same fronts, so only the flatness of the two fields speaks for either.
//
// The C that leaves the least total variation is sought on a few coarse bins, since a fitted field
// follows the bearings only in steps. True scars keep their edges with any C, and don't move it.
//
// No field can follow the bearings of beats that cross. There the rival is tried on the residuals:
// it changes a time by about n' C n times half the time that the front has taken.
#pragma once

#include <array>

#include "base/packed_sums.hpp"
#include "fit/field_op.hpp"

namespace adhex::fit {

class Registers;

/// Those with more than one cell.
int long_axes(const Grid& grid);

/// The SumBearings::bin for tissue of this Extent::radius.
Index bearing_bin(const Grid& grid, double radius);

/// `times` are the op's, padded.
PackedSums sum_bearings(const SumBearings& op, const Values& times, const Cells& cells,
                        const Registers& registers);
std::vector<ExactSum> regress_on_bearings(const RegressOnBearings& op, const Values& times,
                                          const Cells& cells, const Registers& registers);

/// How the best rival stands against the fit.
enum class Standing : std::uint8_t {
  ruled_out,  ///< Any that differs much would be clearly worse.
  unseen,     ///< None is better, but one that differs much would do about as well.
  plausible,  ///< It is better, though by no more than sound tissue can happen to give.
  better,
};

/// The parts of C: the six products of the bearing's parts, and its square along the given fibre,
/// which stands for a wrong ratio of conductivities.
inline constexpr int bearing_terms = 7;
inline constexpr int along_fibre = bearing_terms - 1;
using Factors = std::array<double, bearing_terms>;
using FactorMatrix = std::array<Factors, bearing_terms>;

/// The part of C that is the same in all directions would only scale the field.
Factors without_mean(Factors factors, const Grid& grid);
/// The sum of the squares of C's entries, without its part along the given fibre.
double squared_size(const Factors& factors);

/// Of a symmetric matrix. A slight ridge holds what it does not show.
Factors solution_of(FactorMatrix matrix, Factors right);

/// The logarithm of the odds of a rival C is about pull . C - C' precision C / 2.
struct Likelihood {
  FactorMatrix precision{};
  Factors pull{};
};

/// The rivals of a fit to beats that may cross, by its residuals.
class CloserRivals {
 public:
  /// `sums` are those of a RegressOnBearings. `noise` is in ms.
  void add_beat(const Values& sums, double points, double noise);
  /// It is never `unseen`.
  Standing standing(const Grid& grid) const;
  /// Whether the points are many and exact enough to show this one, if the beats cross.
  bool would_show(const Factors& rival) const;
  /// With the field as it is, but for its level.
  Likelihood likelihood() const;
  double precision_of_level() const;

 private:
  double points_ = 0;
  FactorMatrix matrix_{};  ///< The normal equations, in variances of the noise.
  Factors right_{};
};

/// The rivals of one field, by its flatness.
class FlatterRivals {
 public:
  /// `grid` must outlive it. `radius` is as in an Extent.
  FlatterRivals(const Grid& grid, double radius) : grid_(grid), radius_(radius) {}

  /// `sums` are those of a SumBearings.
  void add_beat(const Values& sums);
  Standing standing(const CloserRivals& by_residuals) const;
  /// Whether some uniform anisotropy flattens the field at all. Where the bearings span a narrow
  /// fan, that is all the sign that even a strong one leaves.
  bool leans() const;
  Likelihood likelihood() const;
  /// `times` the mean square by which a rival's factors differ between the beats.
  FactorMatrix crossing(double times) const;

 private:
  const Grid& grid_;
  double radius_;
  Values sums_;              ///< Over the beats.
  FactorMatrix products_{};  ///< Of the terms' means in each beat's bins, times their cells.
};

}  // namespace adhex::fit
