// Numbers in other units than mm, ms and S/m. They are never converted. One number proves little,
// so each doubt judges what the numbers make together: a speed, a size, or times against places.
#pragma once

#include "setup/doubts/pacing.hpp"

namespace adhex::setup {

/// Whether the job takes that field from the fit that it continues.
bool is_from_fit(const JobFile& file, const std::string& parameter);
/// Whether its user gave sigma_l, and so may have taken other units for it.
bool gives_conductivity(const JobFile& file);

/// For a cardiac job that is refused for another cause: what looks like another unit.
Notes hints_on_units(const Grid& grid, const TimeSpec& time);
std::optional<std::string> hint_on_conductivity(const JobFile& file, const Spread& sigma_l);

/// Doubts the size of the grid, the speed of a front, and the length of the run.
std::optional<Doubt> doubt_scales(const model::Problem& problem, const TimeSpec& time,
                                  const TypicalTissue& tissue);

/// Doubts recorded times and their positions against the tissue's speed.
std::optional<Doubt> doubt_recorded_units(const Pacing& pacing);

/// The same for repolarisation times and durations, which are judged by their size alone.
std::optional<Doubt> doubt_repolarisation_units(const Pacing& pacing);

/// Doubts the positions of [signals] against the tissue's place and size.
std::optional<Doubt> doubt_lead_positions(const model::Problem& problem, const Survey& survey);

/// Doubts recorded traces against the model's voltage.
std::optional<Doubt> doubt_voltage(const Pacing& pacing);

/// Doubts an initial state that is far from all that a cell of this model goes through.
std::optional<Doubt> doubt_initial_states(const Pacing& pacing);

/// Conductivities in mS/cm, and lengths in cm where no recording shows it. The tissue conducts.
std::optional<Doubt> doubt_threshold(const TypicalTissue& tissue);
/// `sample` has some cells' values of all parameters.
std::optional<Doubt> doubt_anisotropy(const JobFile& file, const Job& job,
                                      const std::vector<Values>& sample);
/// Only for a job that gives_conductivity().
std::optional<Doubt> doubt_conductivity(const Pacing& pacing, const std::vector<Values>& sample);
std::optional<Doubt> doubt_lengths(const Pacing& pacing);
std::optional<Doubt> doubt_radius(const Pacing& pacing);

}  // namespace adhex::setup
