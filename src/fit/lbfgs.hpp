// The optimiser of one grid: it turns a Search's decisions into ops, and the ops' sums into its
// inputs.
#pragma once

#include "fit/optimiser.hpp"

namespace adhex::fit {

class Descent : public Optimiser {
 public:
  /// Once it has finished: goes on for so many more iterations, on a misfit that has changed a
  /// little. It evaluates its last iteration again, and keeps what it knows of the curvature.
  virtual void renew(int iterations) = 0;
  /// The op that writes an unknown's levels at the last accepted iteration.
  virtual FieldOp recall(const Unknown& unknown) const = 0;
};

enum class Beginning : std::uint8_t {
  guess,
  levels,  ///< Those in the start_name() registers, which it keeps for as long as it needs them.
  fitted_levels,  ///< The same, if they lack only what is too fine for the coarse grid.
};

/// The op that writes the sources' numbers, if there are any.
void add_sources(const Values& numbers, std::vector<FieldOp>& ops);
Values first_sources(const Settings& settings);

/// A new one, or with `state` a restored one.
std::unique_ptr<Descent> make_descent(const Settings& settings, const Bytes& state,
                                      Beginning beginning = Beginning::guess);

}  // namespace adhex::fit
