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
StoredAxis telling_axis(const Metadata& metadata, int number);

/// Along an axis of a matrix that has further text or ids: each list that tells its indices apart.
std::vector<std::vector<std::string>> lists_of_names(const Metadata& metadata, int number,
                                                     std::size_t extent);

}  // namespace adhex::formats
