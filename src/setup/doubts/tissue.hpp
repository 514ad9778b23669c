// A job's typical tissue, and how well its grid and its step carry a front through it.
#pragma once

#include <optional>

#include "protocol/job.hpp"
#include "setup/doubts/membrane.hpp"

namespace adhex::setup {

class TypicalTissue {
 public:
  /// `sample` has some cells' values of all parameters. For a fit they are its first guess.
  TypicalTissue(const Job& job, std::vector<Values> sample);

  /// The median of each parameter, over the cells that are not dense scar.
  const Values& parameters() const { return parameters_; }
  const Membrane& membrane() const { return membrane_; }

  /// Whether its cells carry a front at all. If not, nothing below may be called.
  bool conducts() const { return converged_.has_value(); }

  /// mm/ms on a fine grid, in the quickest and the slowest direction.
  double quickest() const;
  double slowest() const;
  /// The same along each axis, for the mean of the sampled fibres.
  Point axis_speeds() const;
  /// The same at some of the `cells`. Fronts go round dense scar, so that is left out.
  std::vector<SpeedSample> speeds_at(const std::vector<std::pair<Point, Values>>& cells) const;
  /// ms: the time scale of a front's upstroke.
  double upstroke() const { return 1 / (*converged_ * *converged_); }

  /// The least and the most by which a fit may multiply the speed.
  const std::array<double, 2>& leeway() const { return leeway_; }

  SpeedError speed_error(double quicker = 1) const;

  /// Doubts the grid or the step, for tissue that is `quicker` times as fast as this.
  std::optional<Doubt> doubt_resolution(double quicker) const;

 private:
  /// A plane front's direction.
  struct Course {
    double diffusivity;
    double spacing;  ///< Of the cells, as the front sees them.
    double coarseness() const { return spacing / std::sqrt(diffusivity); }
  };

  void find_courses(const std::vector<Values>& sample);
  double error_on(const Course& course, double refined, double dt) const;

  const model::Problem& problem_;
  Values parameters_;
  Membrane membrane_;
  std::optional<double> converged_;
  std::array<double, 2> leeway_;
  std::optional<Course> along_;
  std::optional<Course> across_;
  Point alignment_{};  ///< The mean square of a unit fibre's part along each axis.
};

/// The places in a cardiac equation's parameters.
enum TissueParameter : std::uint8_t { at_sigma_l, at_sigma_t, at_fibre, at_chi = 5, at_cm };

/// mm^2/ms
inline double diffusivity_of(const Values& parameters, TissueParameter sigma) {
  return parameters[sigma] / (parameters[at_chi] * parameters[at_cm]);
}

}  // namespace adhex::setup
