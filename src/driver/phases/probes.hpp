// A fit's trust comes from probes: gradients for made-up recordings. See fit/trust.hpp. This is
// what the phases that run them and that rate their sums have in common.
#pragma once

#include "driver/phases/fit_phase.hpp"
#include "driver/phases/fitted.hpp"

namespace adhex::driver {

/// If the Ending has a rival, this register is 1 where their fields agree, and else 0.
inline constexpr const char* agreed_name = "weak.agreed";

class TrustPhase : public FitPhase {
 public:
  using FitPhase::FitPhase;

 protected:
  /// That of the grid on which the probes run.
  const model::Problem& probed() const {
    return probes_.coarse ? fit_.coarse.problem() : fit_.problem;
  }
  fit::Trust trust() const { return fitted_.trust(probed().grid); }
  /// Whether the probes must tell which fields can stand in for each other, since fronts can't.
  bool probes_products() const;
  /// The registers to keep after so many probes.
  sweep::Names kept_after(int probes) const;

  Fitted fitted_{fit_};
  fit::Probes probes_ = fitted_.probes();
};

}  // namespace adhex::driver
