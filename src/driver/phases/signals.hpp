// What other phases need to know of the trial of the signals. See signals.cpp.
#pragma once

#include "driver/measures.hpp"
#include "saves/fit_state.hpp"

namespace adhex::driver {

inline Leeway leeway_of(const saves::SignalReading& reading, double least_smoothing = 0) {
  return {least_smoothing, reading.frees_offsets, reading.filter_forms};
}

bool may_try_signals(const model::Problem& problem);
/// Whether only signals show the speed, and the job states the filter of none.
bool is_speed_open_to_filter(const model::Problem& problem);

/// Has the sites of these beats begin on the grid's other side.
void mirror_sites(const model::Problem& problem, const std::set<int>& beats,
                  fit::Settings& settings);

/// These two give sentences for the verdict, or none.
std::string doubt_of_filter(const model::Problem& problem, const fit::Settings& settings,
                            const saves::Ending& search);
std::string doubt_of_direction(const model::Problem& problem, const saves::Ending& search);

}  // namespace adhex::driver
