// Which problems may sleep, as far as that can be told from outside their tiles.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "model/cell_model.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// What the problem's cell model declares, without a least speed if the tissue has gaps.
/// A rough problem's floor is higher, and its wait longer. Nothing if the model's parameters or the
/// threshold vary in space.
std::optional<CellBand> band_of(const Problem& problem);

/// Whether the band has been shown to give a dense run's results for this grid, model and
/// parameters. No beat may have receivers, and the blocks must suit the tiles too.
bool may_sleep(const Problem& problem);

/// A run that sleeps rounds differently from a dense one, by a share of its length. Whether that
/// could move the gradient of a beat with this RMS residual, in ms, by more than its bound.
bool is_too_near_a_fit(const Problem& problem, const Beat& beat, double residual);

/// On the relative difference of a loss or a gradient from the dense run's. Near a perfect fit a
/// time's last bit is more than 1e-12 of them, so it widens.
double dense_bound(const Problem& problem, double loss);

/// What tells how far the times' last bits may move a gradient.
struct Rounding {
  /// The square of the latest activation time, added over the beats with recordings.
  double squared_latest = 0;
  /// The sum of |cotangent * time| over the other beats' cells.
  double weighted_times = 0;
  /// The sum of |parameter * gradient| over the cells, by array_of(). A fibre's factor is 1.
  std::map<std::string, double> gradients;
};

/// Whether a gradient is so small beside its terms that sleeping may have moved it past its bound.
bool may_pass_bound(const Problem& problem, double loss, const Rounding& rounding);

}  // namespace adhex::model
