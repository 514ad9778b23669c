// What other phases need to know of the trial of the signals. See signals.cpp.
#pragma once

#include "saves/fit_state.hpp"

namespace adhex::driver {

bool may_try_signals(const model::Problem& problem);

/// Has the sites of these beats begin on the grid's other side.
void mirror_sites(const model::Problem& problem, const std::set<int>& beats,
                  fit::Settings& settings);

/// Sentences for the verdict, or none.
std::string doubt_of_direction(const model::Problem& problem, const saves::Ending& search);

}  // namespace adhex::driver
