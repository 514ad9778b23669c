// The sources of a finished job: see model/sources.hpp.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "formats/result_folder.hpp"

namespace adhex::formats {

/// The job's problem, with its sources where the fit left them.
model::Problem fitted_problem(const Result& result);

/// The input that a fit took for one of a beat's, in the start that won.
std::string fitted_input(const Result& result, int beat, const std::string& name);

/// For each beat, the list that result.json has as its `sources`.
nlohmann::ordered_json sources_json(const Result& result);

}  // namespace adhex::formats
