// The conductivities that a job's velocities stand for, and whether those hold throughout the job.
#pragma once

#include "setup/velocities/tissue_values.hpp"
#include "setup/velocities/typical_fronts.hpp"

namespace adhex::setup {

inline const BothWays<std::string> conductivity_names{"sigma_l", "sigma_t"};

/// The one that moves a parameter, or null.
const fit::Unknown* unknown_for(const JobFile& file, const std::string& parameter);

class Tuner {
 public:
  /// All three outlive it. `file` still has its velocities.
  Tuner(const JobFile& file, ArrayShelf& shelf, const model::Problem& problem, int threads);

  /// Whether the cells carry a front. If not, nothing below may be called.
  bool conducts() const { return fronts_.has_value(); }
  const BothWays<SpeedTable>& tables() const { return fronts_->tables(); }
  /// In typical tissue; for a fit, at its first guess.
  const Conductivities& typical() const { return typical_; }
  /// In S/m, of a conductivity that is bounded in m/s. They admit every tissue within all bounds.
  const std::array<double, 2>& bounds(int way) const { return bounds_[way]; }

  /// What makes the speed differ by too much from place to place or in time, or empty.
  const std::string& unsteadiness() const { return unsteadiness_; }
  /// How the speed differs by too much between the directions across the fibres, or empty.
  std::string unevenness() const;
  /// Whether some conductivity gives this way's typical velocity.
  bool attains(int way) const { return fronts_->covers(way, typical_); }
  /// Whether a little more of the parameter at this place changes the speed at all.
  bool depends_on(std::size_t parameter) const;
  /// How a beat's initial state changes the speed by too much from that of rested cells, or empty.
  std::string unrest() const;

 private:
  using Ends = std::vector<Conduction>;

  void sample_tissue();
  void sample_fibres();
  bool settle();
  std::vector<Conductivities> corners(const BothWays<Ends>& ends) const;
  std::vector<Conductivities> reach_of_scale(const std::vector<Conductivities>& guesses);
  std::vector<Conductivities> reach_of_fit(const std::vector<Conductivities>& guesses);
  std::array<double, 2> window() const;
  double widest_in_time() const;
  Spread relative_speeds(int way, const TypicalFronts::Wait& wait, std::string& cause) const;
  void tune_to_middle();

  const JobFile& file_;
  const model::Problem& problem_;
  const std::vector<model::ParameterInfo>& infos_;
  TissueValues values_;
  Values tissue_;
  double converged_ = 0;
  bool uniform_fibres_ = true;
  BothWays<Conduction> given_;  ///< The typical values, as the file has them.
  BothWays<Ends> given_ends_;
  BothWays<Ends> earlier_ends_;  ///< Of a field that an earlier fit left, and this one keeps.
  /// The other parameters that differ from cell to cell or are fitted, by their places.
  std::map<std::size_t, Spread> rivals_;
  std::optional<TypicalFronts> fronts_;
  Conductivities typical_{};
  std::vector<Conductivities> reach_;  ///< The corners of all that the tissue may have.
  BothWays<std::array<double, 2>> bounds_{};
  std::string unsteadiness_;
  BothWays<double> middles_{1, 1};  ///< The relative speeds that the tables are for.
};

}  // namespace adhex::setup
