// From the tissue's parameters to the numbers that diffusion.hpp works with.
//
// An element's coefficients are the sum of its corners' diffusivity(), taken in pairs along the
// kernel's x, then y, then z, times coefficient_scales(). They are zero if it is not active.
#pragma once

#include <array>
#include <tuple>

#include "grid/grid.hpp"
#include "model/diffusion.hpp"

namespace adhex::model {

/// A cardiac equation's parameters start with these. The threshold follows, then the cell model's.
inline constexpr int tissue_parameters = 7;  // sigma_l, sigma_t, fibre_x, _y, _z, chi, cm
inline constexpr int threshold_parameter = tissue_parameters;
inline constexpr int first_cell_parameter = threshold_parameter + 1;

/// The grid's axes that serve as the kernel's x, y and z. Vectors lie along z, so thin axes go
/// first.
inline Index kernel_axes(const Grid& grid) {
  Index axes{};
  int count = 0;
  for (const bool thin : {true, false}) {
    for (int axis = 0; axis < 3; ++axis) {
      if (grid.thin(axis) == thin) axes[count++] = axis;
    }
  }
  return axes;
}

/// The pair of axes of each member of a Tensor.
inline constexpr std::array<std::array<int, 2>, 6> tensor_axes{
    {{0, 0}, {1, 1}, {2, 2}, {0, 1}, {0, 2}, {1, 2}}};

/// One cell's D, in the order of a Tensor's members. The fibre is given along the kernel's axes.
/// Its length does not matter, so a fit may move its components freely.
ADHEX_INLINE auto diffusivity(auto sigma_l, auto sigma_t, auto x, auto y, auto z, auto chi,
                              auto cm) {
  const auto capacity = chi * cm;
  const auto across = sigma_t / capacity;
  const auto along = (sigma_l - sigma_t) / (capacity * (x * x + y * y + z * z));
  return std::tuple{along * x * x + across, along * y * y + across, along * z * z + across,
                    along * x * y,          along * x * z,          along * y * z};
}

/// 1 / (16 h_a h_b) for each member of a Tensor, and 0 for those with a thin axis. The cell's
/// volume is in both K and the mass, and is left out of both.
inline std::array<double, 6> coefficient_scales(const Grid& grid) {
  const Index axes = kernel_axes(grid);
  std::array<double, 6> scales{};
  for (int m = 0; m < 6; ++m) {
    const int a = axes[tensor_axes[m][0]];
    const int b = axes[tensor_axes[m][1]];
    if (!grid.thin(a) && !grid.thin(b)) scales[m] = 1 / (16 * grid.spacing[a] * grid.spacing[b]);
  }
  return scales;
}

/// dt over the mass of a cell that is this many corners of active elements.
inline double diffusion_rate(double dt, int corners) { return dt / corners; }

}  // namespace adhex::model
