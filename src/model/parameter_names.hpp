// The parameters of tissue that mean something outside their model's kernel. They go by their whole
// names, since a plug-in may have a "sigma_noise" or a "fibre_length".
#pragma once

#include <string>
#include <string_view>

namespace adhex::model {

constexpr bool is_conductivity(std::string_view parameter) {
  return parameter == "sigma_l" || parameter == "sigma_t";
}
constexpr bool is_fibre(std::string_view parameter) {
  return parameter == "fibre_x" || parameter == "fibre_y" || parameter == "fibre_z";
}
/// A fibre's components count as one array.
inline std::string array_of(const std::string& parameter) {
  return is_fibre(parameter) ? "fibres" : parameter;
}

}  // namespace adhex::model
