// report.html: one page that shows a result, and opens anywhere by itself.
#pragma once

#include <string>

#include "formats/result/assemble.hpp"

namespace adhex::formats {

/// `canvases` hold the result's outputs.
std::string report_html(const Result& result, const Canvases& canvases, int threads);

}  // namespace adhex::formats
