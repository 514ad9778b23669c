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

  /// The values that one of the equation's parameters takes in a job.
  struct Range {
    double least;
    double most;
  };

  /// With no `ranges`, the parameters are near their defaults, and none of them is 0. Otherwise
  /// there is one for each of the equation's, and most places are at corners of them.
  explicit StepTrial(const Equation& equation, std::vector<Range> ranges = {});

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
  Place resting_place(std::uint64_t seed) const;

 private:
  double parameter_value(std::size_t parameter, std::uint64_t seed) const;
  void add_action_potential(double kick, std::uint64_t seed, std::vector<Place>& places) const;

  const Equation& equation_;
  const EquationInfo& info_;
  std::span<const ParameterInfo> parameters_;
  std::vector<Range> ranges_;
  std::vector<std::string> names_;
  decltype(ScalarCell::step) step_;
  decltype(ScalarCell::reverse) reverse_;
};

}  // namespace adhex::model
