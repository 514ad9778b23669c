// A model's step as a function of one list of inputs, and seeded places at which to try it.
#pragma once

#include <string>
#include <vector>

#include "model/cell_model.hpp"
#include "model/equation.hpp"

namespace adhex::model {

class StepTrial {
 public:
  /// The states come first, then a stencil model's stencil and source, and then the parameters.
  struct Place {
    Values inputs;
    double dt;
  };

  explicit StepTrial(const Equation& equation);

  std::size_t states() const { return info_.states.size(); }
  std::size_t first_parameter() const { return names_.size() - parameters_.size(); }
  const std::string& name(std::size_t input) const { return names_[input]; }

  /// The next states.
  Values step(const Place& place) const;
  /// The derivatives of one of them by each input.
  Values slopes(const Place& place, std::size_t state) const;

  /// Where a run may well be: near a stencil model's rest, or along a cell's action potentials.
  std::vector<Place> usual_places() const;
  /// For a stencil model: about `size` from its rest.
  Place place_off_rest(double size, std::uint64_t seed) const;

 private:
  /// At rest, with parameters near their defaults, and none of them 0.
  Place resting_place(std::uint64_t seed) const;
  void add_action_potential(double kick, std::uint64_t seed, std::vector<Place>& places) const;

  const Equation& equation_;
  const EquationInfo& info_;
  std::span<const ParameterInfo> parameters_;
  std::vector<std::string> names_;
  decltype(ScalarCell::step) step_;
  decltype(ScalarCell::reverse) reverse_;
};

}  // namespace adhex::model
