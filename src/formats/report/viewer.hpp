// The tissue in three dimensions. The page carries its surface and its maps, and viewer.js draws
// them.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "formats/report/map.hpp"

namespace adhex::formats {

class Viewer {
 public:
  explicit Viewer(const Samples& samples) : samples_(samples) {}

  /// Passes over a map that is not for the surface. `prefix` goes before its caption.
  void add(const Map& map, const std::string& prefix);
  /// `shares` has, frame after frame, each vertex's place on the map's scale in 255ths.
  void add_movie(const Map& map, const std::string& prefix, std::span<const std::uint8_t> shares,
                 const std::string& player);

  /// Empty if there is nothing to show.
  std::string html() const;
  /// The same in every report.
  static std::string_view script();

 private:
  const Samples& samples_;
  nlohmann::json layers_;
  std::string options_;
  std::vector<std::string> players_;
  std::string keys_;
};

}  // namespace adhex::formats
