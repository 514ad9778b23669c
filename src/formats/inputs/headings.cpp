#include "formats/inputs/headings.hpp"

#include <algorithm>

#include "formats/arrays/elements.hpp"
#include "formats/arrays/labels.hpp"
#include "formats/arrays/spellings.hpp"

namespace adhex::formats {

ArrayPtr in_order_of_axes(const ArrayPtr& array) {
  if (array->headings.size() != 3) return array;
  const Words parts = differing_parts(array->headings);
  for (const Words& axes : {Words{"x", "y", "z"}, Words{"0", "1", "2"}, Words{"1", "2", "3"}}) {
    if (!std::ranges::is_permutation(axes, parts)) continue;
    std::vector<std::size_t> places;
    for (const std::string& axis : axes)
      places.push_back(std::ranges::find(parts, axis) - parts.begin());
    Array ordered = picked(*array, 1, places);
    ordered.headings.clear();
    return std::make_shared<Array>(std::move(ordered));
  }
  refuse_misplaced_components(array->headings);
  return array;
}

}  // namespace adhex::formats
