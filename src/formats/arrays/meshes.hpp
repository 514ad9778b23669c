// Coordinates that span several axes of an array, as x(row, col) does.
#pragma once

#include <optional>
#include <vector>

#include "formats/array.hpp"

namespace adhex::formats {

/// The same numbers in the shape of a larger array. `axes` has that array's axis for each of its
/// own. They repeat along the other axes, and along those on which it has only one.
ArrayView broadcast(ArrayView view, const std::vector<int>& axes, const Shape& shape);

bool are_whole(const std::vector<double>& numbers);

/// Whether each is as far from the one before, to a hundredth of that. If not, the first that is
/// out of place.
std::optional<std::size_t> first_uneven(const std::vector<double>& places);

/// What is left of a place that changes along one axis at most, as those from `meshgrid` do.
struct MeshLine {
  std::optional<int> along;
  std::vector<double> places;  ///< One for each index of that axis, or just one.
};

/// Nothing if it changes along several, as in a turned or curved mesh. NaN may hide a part of it.
std::optional<MeshLine> line_of(const Array& mesh);

}  // namespace adhex::formats
