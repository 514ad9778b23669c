// An array's numbers one by one, whatever its axes.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "formats/array.hpp"

namespace adhex::formats {

/// In C order, and before Array::convert.
void for_each_stored(const ArrayView& view, const std::function<void(double)>& visit);

/// The same, some thousands at a time. `visit` may change its copy.
void for_each_batch(const ArrayView& view, const std::function<void(std::span<double>)>& visit);

/// In C order.
std::vector<double> all_values(const Array& array);

/// A copy whose index `i` along `axis` is the array's `places[i]`.
Array picked(Array array, std::size_t axis, const std::vector<std::size_t>& places);

void reverse_axis(ArrayView& view, std::size_t axis);

}  // namespace adhex::formats
