// The parts of a report that show the tissue, each as HTML.
#pragma once

#include <string>
#include <string_view>

#include "formats/report/samples.hpp"

namespace adhex::formats {

struct Pictures {
  std::string signals;
  std::string findings;  ///< A table of the fields' and the speeds' usual values.
  std::string sources;   ///< A table of where the beats start.
  std::string view;      ///< In three dimensions. A sheet has none.
  std::string planes;
  std::string script;  ///< What the view and the movies need.
};

Pictures pictures_of(const Result& result, const Samples& samples, const Canvases& canvases,
                     int threads);

}  // namespace adhex::formats
