// Further coordinates along an axis stand for its own, if those say nothing: "y(row)", or
// "name(channel)".
#pragma once

#include "formats/arrays/conventions.hpp"

namespace adhex::formats {

/// By the first of its names that means something here, or else by its first. With its unit.
Axis named_axis(const StoredAxis& stored);

/// Whether it is a matrix whose other axis heads the columns of points.
bool lists_points(const Metadata& metadata, int number);

/// The axis itself, or what stands for it. Text of an unknown name does only if it heads values.
const StoredAxis& telling_axis(const Metadata& metadata, int number);

}  // namespace adhex::formats
