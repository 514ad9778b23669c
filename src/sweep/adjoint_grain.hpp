// While tiles sleep, the adjoint is rounded in the ghosts before each scatter-add, and in the owned
// cells after each fold. That takes most of the bits out of its messages and saves.
//
// An error in a field's adjoint counts by how much that field depends on the parameters, which is
// in proportion to how far it has moved from its initial value. So each tile of each field has a
// weight, taken from the state as the round is taped, and a grain of the loss's scale over that
// weight. Both follow from the job alone, and so come out the same after a recovery.
#pragma once

#include <functional>
#include <optional>

#include "halo/exchange.hpp"
#include "model/equation.hpp"

namespace adhex::sweep {

class AdjointGrain {
 public:
  /// The binary exponent of each selected part's weight, field by field.
  using Weights = std::vector<std::int16_t>;
  using RouteOf = std::function<const halo::Route&(const halo::Array&)>;

  explicit AdjointGrain(const model::Problem& problem);

  /// See Reverse::scale. With 0, round() does nothing.
  void set_scale(double scale);
  bool rounds() const { return exponent_.has_value(); }

  /// For the state's parts. It reads them, unless it is given the
  /// departure from rest of each of the state's parts.
  Weights weigh(const halo::Payload& state, const RouteOf& route_of,
                const Values* departures = nullptr) const;
  /// `weights` are the state's, along the same routes and in the same tiles.
  void round(const halo::Payload& adjoint, const RouteOf& route_of, const Weights& weights) const;
  /// Has a scatter-add do that as it packs. Afterwards the weights must be checked.
  void round_in(halo::Sending& sending, const Weights& weights) const;
  /// Throws halo::Corrupted if they have changed since weigh().
  static void check(const Weights& weights);

 private:
  const model::Problem& problem_;
  const model::EquationInfo& equation_;
  std::optional<int> exponent_;  ///< Of the grain for a weight of 1.
};

}  // namespace adhex::sweep
