// From the tissue's parameters to the numbers that diffusion.hpp works with.
//
// An element's coefficients are the sum of its corners' tensor_of(), taken in pairs along the
// kernel's x, then y, then z, times coefficient_scales().
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <tuple>

#include "grid/grid.hpp"
#include "model/diffusion.hpp"
#include "model/numbers/or_zero.hpp"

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
/// Its length does not matter, so a fit may move its components freely. This is what
/// derivatives are taken of. The bits of D are those of tensor_of().
ADHEX_INLINE auto diffusivity(auto sigma_l, auto sigma_t, auto x, auto y, auto z, auto chi,
                              auto cm) {
  const auto capacity = chi * cm;
  const auto square = x * x + y * y + z * z;
  const auto along = (sigma_l - sigma_t) / (capacity * square);
  // Neither conductivity's derivative is a difference, which would lose a small one. The last term
  // is zero, and has those by the fibre.
  const auto diagonal = [&](auto own, auto others) {
    const double share = value_of(own) / value_of(square);
    const double rest = value_of(others) / value_of(square);
    const auto turn = rest * (own - value_of(own)) - share * (others - value_of(others));
    return (sigma_l * share + sigma_t * rest) / capacity + value_of(along) * turn;
  };
  return std::tuple{diagonal(x * x, y * y + z * z),
                    diagonal(y * y, x * x + z * z),
                    diagonal(z * z, x * x + y * y),
                    along * x * y,
                    along * x * z,
                    along * y * z};
}

/// One cell's D = along f f' + across I, in four numbers. Its fibre f is scaled so that its largest
/// part is 1, and the other two are kept, so each is as precise as it was given, however small.
/// `fibre_x` is f_x, or f_y if f_x is the largest; its last bit tells which. Likewise `fibre_z`.
template <class N>
struct Conduction {
  N along, across, fibre_x, fibre_z;
};

/// It takes those two. Here and below, N is an OrZero.
template <class N>
ADHEX_INLINE std::array<N, 3> whole_fibre(const N& x, const N& z) {
  const auto one = widen<decltype(x.value)>(1.0);
  const auto along_x = has_last_bit(x.value);
  const N part_x{blend(along_x, one, x.value), false};
  const N part_y{blend(along_x, x.value, one), false};
  if (z.zero) return {part_x, part_y, z};
  const auto along_z = has_last_bit(z.value);
  return {part_x, N{blend(along_z, z.value, part_y.value), false},
          N{blend(along_z, one, z.value), false}};
}

inline std::array<double, 3> plain_whole_fibre(double x, double z) {
  const auto parts = whole_fibre<OrZero<double>>({x, false}, {z, false});
  return {parts[0].value, parts[1].value, parts[2].value};
}

inline double square_of_short_fibre(double short_x, double short_z) {
  const auto [x, y, z] = plain_whole_fibre(short_x, short_z);
  return x * x + y * y + z * z;
}

/// It takes the arguments of diffusivity(). A marked zero is subnormal, and so counts as zero.
inline Conduction<double> conduction_of(double sigma_l, double sigma_t, double x, double y,
                                        double z, double chi, double cm) {
  const bool along_z = std::abs(z) > std::max(std::abs(x), std::abs(y));
  const bool along_x = !along_z && std::abs(x) > std::abs(y);
  const double largest = along_z ? z : along_x ? x : y;
  const auto kept = [&](double part, bool is_largest) {
    const auto bits = std::bit_cast<std::uint64_t>((is_largest ? y : part) / largest + 0.0);
    return std::bit_cast<double>(bits / 2 * 2 + (is_largest ? 1 : 0));
  };
  const double fibre_x = kept(x, along_x);
  const double fibre_z = kept(z, along_z);
  const double capacity = chi * cm;
  return {(sigma_l - sigma_t) / (capacity * square_of_short_fibre(fibre_x, fibre_z)),
          sigma_t / capacity, fibre_x, fibre_z};
}

template <class N>
ADHEX_INLINE Tensor<N> tensor_of(const Conduction<N>& cell) {
  const auto& [along, across, short_x, short_z] = cell;
  const auto [x, y, z] = whole_fibre(short_x, short_z);
  const N along_x = along * x;
  const N along_y = along * y;
  return {.xx = fma(along_x, x, across),
          .yy = fma(along_y, y, across),
          .zz = fma(along * z, z, across),
          .xy = along_x * y,
          .xz = along_x * z,
          .yz = along_y * z};
}

/// The same from the arguments of diffusivity(), for code without vectors.
inline std::array<double, 6> plain_tensor_of(const std::array<double, tissue_parameters>& cell) {
  const auto [along, across, x, z] = std::apply(conduction_of, cell);
  const auto [xx, yy, zz, xy, xz, yz] =
      tensor_of<OrZero<double>>({{along, false}, {across, false}, {x, false}, {z, false}});
  return {xx.value, yy.value, zz.value, xy.value, xz.value, yz.value};
}

/// From a derivative by the members of a cell's D to those by sigma_l and sigma_t, both times the
/// capacity and square_of_short_fibre(). The second is no difference of a trace and the first,
/// which could be far larger.
template <class N>
ADHEX_INLINE std::array<N, 2> by_conductivities(const Tensor<N>& by, const N& short_x,
                                                const N& short_z) {
  const auto [x, y, z] = whole_fibre(short_x, short_z);
  const N xx = x * x;
  const N yy = y * y;
  const N zz = z * z;
  const N mixed = fma(z, fma(x, by.xz, y * by.yz), x * y * by.xy);
  return {fma(zz, by.zz, fma(yy, by.yy, xx * by.xx)) + mixed,
          fma(zz, by.xx + by.yy, fma(yy, by.xx + by.zz, xx * (by.yy + by.zz))) - mixed};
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
