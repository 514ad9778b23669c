// A map as HTML that needs no other file and no script: its planes, with axes in mm, and its key.
#pragma once

#include <string>

#include "formats/report/map.hpp"

namespace adhex::formats {

std::string figure(const Samples& samples, const Map& map);

/// The colour bar, and what each mark means.
std::string key_html(const Map& map);

}  // namespace adhex::formats
