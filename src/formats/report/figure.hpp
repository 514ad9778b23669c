// A picture as HTML that needs no other file: its planes as embedded PNGs, and a colour bar.
#pragma once

#include <string>

#include "formats/report/slices.hpp"

namespace adhex::formats {

struct Scale {
  double low = 0;
  double high = 0;
  bool diverging = false;
  bool clipped = false;  ///< Whether some values lie beyond its ends.

  /// From the least value of any picture to the greatest.
  static Scale spanning(std::initializer_list<const Picture*> pictures);
  /// Even about 0. A gradient has a few huge values, which would leave the rest white.
  static Scale about_zero(const Picture& picture);
};

/// `title` is text, not HTML.
std::string figure(const std::string& title, const Slices& slices, const Picture& picture,
                   const Scale& scale);

}  // namespace adhex::formats
