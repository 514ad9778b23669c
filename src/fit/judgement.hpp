// The verdict on a finished search. A search that has ended at a minimum has "converged" only if
// every beat's residuals look like noise, in size and in pattern. Its advice follows from the
// evidence, so that doing as it says helps. See journal/advice.md.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "fit/beat_outcome.hpp"
#include "fit/optimiser.hpp"
#include "fit/verdict.hpp"

namespace adhex::fit {

/// How the regulariser stands to the default one, whose weight comes from the data.
enum class Stiffness : std::uint8_t {
  as_default,  ///< Or near it. Regions need none, and count as this too.
  lower,       ///< fit.smoothness is well below that weight, or is 0.
  higher,
  lower_by_noise,  ///< No weight is given, but fit.noise is well below the residual.
  higher_by_noise,
  quadratic,  ///< Another term, whose weight can't be compared.
};

/// `called_for` is the weight that the fit's last residuals would give, with fit.noise if it has
/// that, and `rms` is their size in ms.
Stiffness stiffness_of(const Settings& settings, double called_for, double rms);
/// The same for a search's last iteration, if it has any. `radius` is as in a Extent.
Stiffness stiffness_of(const Settings& settings, std::span<const Iteration> history, double radius);

/// What to do about tissue that came out slow along its edge.
std::string cure_of_rim(Stiffness stiffness);

/// A given stimulus that failed, or nearly so, in a late step of the search or in a trial after it.
struct WeakSite {
  int beat = 0;
  int stimulus = 0;
  bool fires = false;  ///< In the fitted tissue, which was then held back for its sake.
};

std::string cure_of_site(const WeakSite& site);

struct Evidence {
  Reason reason;
  std::span<const BeatOutcome> beats;
  std::optional<double> noise;  ///< In ms, if the user has given it.
  double on_bound = 0;          ///< The share of the fitted cells.
  bool still_gaining = false;   ///< Whether more iterations would lower the loss much further.
  Stiffness stiffness = Stiffness::as_default;
  std::optional<WeakSite> weak_site;
  /// Over that of the activation times, as the least repolarisation_weight implies.
  double repolarisation_noise = 1;
};

Verdict verdict(const Evidence& evidence);

/// Whether a beat's residuals are too large, or have a shape, or no front reached them.
bool misses_the_recordings(const Evidence& evidence);

}  // namespace adhex::fit
