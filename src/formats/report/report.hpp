// report.html: one page that shows a result, and opens anywhere by itself.
#pragma once

#include <string>

#include "formats/report/samples.hpp"

namespace adhex::formats {

/// `canvases` hold the result's outputs.
std::string report_html(const Result& result, const Samples& samples, const Canvases& canvases,
                        int threads);

}  // namespace adhex::formats
