// What a stencil job asks of its grid and its step: the step that is accurate enough, and the
// doubts about a grid, a given step or a mask that is not.
#pragma once

#include <mutex>

#include "setup/doubts/dispersion.hpp"
#include "setup/doubts/pulses.hpp"
#include "setup/doubts/thin_walls.hpp"

namespace adhex::setup {

class StencilSurvey {
 public:
  /// `problem` has its grid and its model. It and `file` must outlive this.
  StencilSurvey(const JobFile& file, ArrayShelf& shelf, const model::Problem& problem);

  void cut(const Block& block);

  /// Once all blocks are cut, for a job that gives only its duration.
  double accurate_step(double stable_step) const;

  /// Once the problem has its step and its beats.
  void doubt(Notes& notes);

 private:
  double step_for_waves(const Pulse& pulse, double longest) const;
  double step_for_others(const Pulse& pulse, double longest) const;
  double grid_error_of(const Wave& wave, double scale = 1) const;
  /// With no spectrum. Nothing if it goes nowhere.
  std::optional<Wave> wave_along(const Way& way, double time) const;
  /// It rises with grid_error_of() among the waves of one pulse, and costs far less.
  double coarseness(const Wave& wave) const;
  /// The first arrivals at the farthest receivers, and those that slow cells spoil most.
  std::vector<Wave> arrivals(const Pulse& pulse) const;
  void doubt_grid(const std::string& key, const Wave& wave, Notes& notes) const;
  void doubt_step(const std::string& key, const Wave& wave, Notes& notes) const;
  void doubt_waves(Notes& notes);
  void doubt_sampling(Notes& notes) const;
  void doubt_sources(Notes& notes) const;
  void doubt_walls(Notes& notes) const;

  const JobFile& file_;
  const model::Problem& problem_;
  const model::EquationInfo& info_;
  std::vector<model::Tap> taps_;
  Pulses pulses_;
  std::optional<SpeedMap> speed_;  ///< A wave equation's, if it varies.
  std::mutex mutex_;               ///< Guards the two below.
  Speeds speeds_;
  ThinWalls walls_;
};

}  // namespace adhex::setup
