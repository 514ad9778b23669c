// What the headings of a table of three columns say about the order of a vector's components.
#pragma once

#include "formats/array.hpp"

namespace adhex::formats {

/// With its columns as x, y and z, if the headings differ only in those letters or in 1, 2 and 3.
/// Other headings must not name an axis at another's place.
ArrayPtr in_order_of_axes(const ArrayPtr& array);

}  // namespace adhex::formats
