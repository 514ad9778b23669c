// The sources of a finished job: see model/sources.hpp.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "formats/result_folder.hpp"

namespace adhex::formats {

/// The job's problem, with its sources where the fit left them.
model::Problem fitted_problem(const Result& result);

/// For each beat, the list that result.json has as its `sources`.
nlohmann::ordered_json sources_json(const Result& result);

}  // namespace adhex::formats
