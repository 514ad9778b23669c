#include "formats/report/map.hpp"

namespace adhex::formats {

std::vector<Mark> Map::thinned(const std::vector<Mark>& marks, std::size_t most) {
  std::vector<Mark> kept;
  for (std::size_t i = 0; i < marks.size(); ++i) {
    const bool due = (i + 1) * most / marks.size() > i * most / marks.size();
    if (due || marks[i].role == Mark::Role::source) kept.push_back(marks[i]);
  }
  return kept;
}

}  // namespace adhex::formats
