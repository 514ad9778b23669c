// A map as HTML that needs no other file and no script: its planes, with axes in mm, and its key.
#pragma once

#include <string>

#include "formats/report/map.hpp"

namespace adhex::formats {

std::string figure(const Samples& samples, const Map& map, int threads);

/// A map whose values change. Without a script it shows its first frame.
class MovieFigure {
 public:
  /// Both must outlive it. The frames take their colours from the map's scale.
  MovieFigure(const Samples& samples, const Map& map)
      : samples_(samples), map_(map), images_(samples.planes().size()) {}

  /// Adds the map's present values.
  void add_frame();
  /// `player` is from player_html().
  std::string html(const std::string& player) const;

 private:
  const Samples& samples_;
  const Map& map_;
  std::vector<std::string> images_;  ///< For each plane, those of all frames.
};

/// The controls with which player.js plays frames at these times, in ms.
std::string player_html(const Values& times);

/// The colour bar, and what each mark means.
std::string key_html(const Map& map);

}  // namespace adhex::formats
