// A cell without neighbours, at rest and through its plateau. It stands for all that are not awake.
#pragma once

#include <optional>
#include <span>

#include "model/cell_model.hpp"
#include "model/equation.hpp"

namespace adhex::model {

/// What the problem's cell model declares. Nothing if its parameters or the threshold vary.
std::optional<CellBand> declared_band(const Problem& problem);

class LoneCell {
 public:
  LoneCell(const Problem& problem, const CellBand& band);

  /// Its state before the first step of `period`, if nothing stimulates it.
  std::span<const double> rest(int period) const;

  /// The least rate, in 1/ms, at which its voltage damps a disturbance in this many periods after
  /// its upstroke. It is 0 once the plateau nears its end.
  double damping(int periods) const {
    return periods < std::ssize(damping_) ? damping_[periods] : 0;
  }

 private:
  std::size_t states_;
  Values rest_;  ///< For each period, until it no longer moves.
  Values damping_;
};

}  // namespace adhex::model
