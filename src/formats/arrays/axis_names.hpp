// What the name of an axis or of a vector's component says: "Elapsed time (s)", "pos_y", "channel".
#pragma once

#include <optional>
#include <string>

#include "formats/array.hpp"

namespace adhex::formats {

/// Whether it is one of the names that a table gives its column of receivers' names.
bool is_axis_of_ids(const std::string& name);

/// An axis with the word that has a meaning here, and with the name's unit. Nothing if none has.
std::optional<Axis> understood_axis(const std::string& name);

/// "place", "time", "ids" or nothing.
std::string axis_meaning(const std::string& name);

/// Whether it has coordinates, and they are `first`, `first + 1`, and so on.
bool counts_from(double first, const std::vector<double>& coordinates);

/// With coordinates in place of labels such as "0.25", if all are numbers.
Axis with_numbers_from_labels(Axis axis);

/// A label such as "y (cm)", "fx" or "z_fibre", as an axis.
Axis component_of(const std::string& label);

}  // namespace adhex::formats
