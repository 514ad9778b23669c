// How far the data fix a fitted field in each cell, from 0 to 1.
//
// Tissue is *seen* if a change of a small patch there would show above the noise. A probe measures
// that: it is the gradient at the fitted fields with residuals of random signs, whose mean square
// is the misfit's curvature. But a front that is timed only further on tells the delay along its
// whole path, and not where it arose. So seen tissue gets a half, and the other half by how *near*
// it is to recorded points. Each kind of recording has points, and a field is near only those that
// show the *phase* through which it acts.
//
// With several unknowns, a change counts as seen only so far as the others could not have made it.
// That follows from how their slopes correlate: see marginal.hpp. A heart's fronts give the
// products of those slopes (see signatures.hpp). For any other model the probes do.
#pragma once

#include <map>
#include <span>

#include "fit/cell_op.hpp"
#include "fit/optimiser.hpp"
#include "fit/sample_op.hpp"
#include "model/problem.hpp"

namespace adhex::fit {

using AnyOp = std::variant<FieldOp, CellOp, SampleOp>;
using AnyOps = std::vector<AnyOp>;

inline const char* const trust_name = "trust";
/// Of one unknown. A fit of several has one for each, and its trust_name is the least.
std::string trust_name_of(const Settings& settings, const Unknown& unknown);
std::vector<std::string> trust_names(const Settings& settings);

/// The part of an action potential through which a field shows.
enum class Phase : std::uint8_t { front, recovery };
inline constexpr std::array all_phases{Phase::front, Phase::recovery};

/// ms^2: the square of what a unit of a region's level does to a time within it, beyond what the
/// other regions could. `variance` is that of its activation times.
double squared_effect(Phase phase, double variance);

struct Probes {
  int count = 0;
  bool coarse = false;  ///< Whether they run on the coarse grid.
};

/// As many as an eighth of the fit's own gradients pay for, and one at least.
Probes probes_for(std::span<const Iteration> history);
/// How many exact ones follow a search of so many gradients.
int probes_after(int gradients);

/// A probe's residuals are so small that its gradient is this times that of the log-likelihood.
/// They are not so small that a time stamp rounds them away.
double probe_size(const model::Problem& problem);

/// The ops that find it, on the grid that the probes run on.
class Trust {
 public:
  /// `settings` must outlive it. `radius` is as in an Extent. `phases` has each unknown's name.
  Trust(const Settings& settings, const Grid& grid, double radius, double probe_size,
        std::map<std::string, Phase> phases);

  std::vector<Unknown> unknowns_of(Phase phase) const;

  /// An unknown has one part, and a fibre three. Writes the smoother's u from a probe's gradient.
  static AnyOp slopes(const Unknown& unknown, int part);
  /// Adds to the probes' squares. With regions, u must first be made each one's sum.
  void add_slopes(const Unknown& unknown, int part, int probe, AnyOps& ops) const;
  /// Adds to the products of each two parts' slopes, from a probe's gradient.
  void add_products(int probe, AnyOps& ops) const;
  /// After the last probe: smooths those products, of which each cell has only a few samples.
  void add_smooth_products(int probes, AnyOps& ops) const;
  /// Adds a beat's `signatures`, whose weights have its points in each cell. Tissue far from any
  /// counts with a little of `mean`, which is that of the weights over the grid.
  void add_beat(const AddSignatures& signatures, double mean, AnyOps& ops) const;
  /// The register that has an unknown's squares after so many probes.
  static std::string squares_name(const Unknown& unknown, int probes);
  std::vector<std::string> all_squares_names(int probes) const;
  /// Those that have the products, as a lower triangle. A fit of one unknown has none.
  static std::vector<std::string> product_names(const Settings& settings, int probes);

  /// The register that says how near each cell is to recorded points, from 0 to 1.
  static std::string near_name(const Unknown& unknown) { return "trust.near." + unknown.name; }
  /// Turns a register with the recorded points in each cell into such a nearness.
  void add_nearness(const std::string& density, AnyOps& ops) const;
  /// Those in which an electrode close to the tissue tells where a front is.
  double cells_heard() const;
  /// Turns a register with the electrodes in each cell into the points that they are worth.
  void add_hearing(const std::string& density, AnyOps& ops) const;
  /// Takes from those what distant electrodes give. Tissue that is well seen has all but a half, so
  /// the faintest nearness would lift it over that, and it would pass for placed.
  void drop_faint_hearing(const std::string& density, AnyOps& ops) const;
  /// Keeps a fibre's nearness only where fronts cross. Its own_product_names() have the products of
  /// their directions, and are dropped.
  static void add_crossing(const Unknown& fibre, AnyOps& ops);
  /// Writes trust_names(), from the nearness and the probes' squares and products. With regions,
  /// the products must first be made each one's sum. Any `rivals` must also differ by their
  /// own_product_names().
  void add_rating(int probes, const std::vector<Unknown>& rivals, AnyOps& ops) const;

  /// The registers for the products of the signatures of only these.
  static std::vector<std::string> own_product_names(const std::vector<Unknown>& unknowns);
  /// Lowers their trust to what those show, but not below a half, and drops them. Each of a
  /// region's points counts in them with its squared_effect(), over the variance of its noise.
  void add_limit(const std::vector<Unknown>& unknowns, AnyOps& ops) const;

 private:
  /// How many cells a Gaussian of this deviation covers.
  double cells_in(double width) const;
  /// Neighbours repolarise together, so a wide, shallow change of such a field does much the same
  /// as a patch. It is near to points only so far as the sharp part of its slopes would show.
  bool is_smeared(const Unknown& unknown) const;
  void add_curvatures(int probes, AnyOps& ops) const;

  const Settings& settings_;
  Grid grid_;
  double probe_size_;
  std::map<std::string, Phase> phases_;
  double grain_;  ///< mm: the deviation of the blur of the slopes.
  double patch_;  ///< mm: that of the patch whose change is to show.
  double reach_;  ///< mm: that over which a recorded point is near.
};

}  // namespace adhex::fit
