// A timeline as JSON: the whole of it as a trace, and its summary for result.json.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>

#include "timeline/timeline.hpp"

namespace adhex::formats {

/// Where the mean thread's time went, and which nodes set the pace.
nlohmann::ordered_json pace_json(const timeline::Timeline& timeline);

/// In Chrome's trace format, with an event on each line. The totals are under "metadata".
std::string trace_text(const timeline::Timeline& timeline);

}  // namespace adhex::formats
