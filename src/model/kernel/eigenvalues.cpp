#include "model/kernel/eigenvalues.hpp"

#include <limits>

#include "model/kernel/conductivities.hpp"
#include "model/kernel/links.hpp"
#include "model/kernel/ring_kernels.hpp"

namespace adhex::model {
namespace {

/// Whether `bound` exceeds every eigenvalue, by Sylvester's criterion.
bool bounds_eigenvalues(double bound, const Tensor<double>& t) {
  const double xx = bound - t.xx;
  if (!(xx > 0)) return false;
  const double yy = bound - t.yy - t.xy * t.xy / xx;
  const double yz = t.yz + t.xy * t.xz / xx;
  return yy > 0 && bound - t.zz - t.xz * t.xz / xx - yz * yz / yy > 0;
}

/// `bound`, or the largest eigenvalue from above if that is more. Infinite for a NaN.
double raised_to_eigenvalues(double bound, const Tensor<double>& tensor) {
  constexpr double slack = 1e-12;
  if (bounds_eigenvalues(bound, tensor)) return bound;
  double above = (tensor.xx + tensor.yy + tensor.zz) * (1 + slack);
  if (!(above < std::numeric_limits<double>::max())) return std::numeric_limits<double>::infinity();
  for (double below = bound; above - below > slack * above;) {
    const double middle = (below + above) / 2;
    (bounds_eigenvalues(middle, tensor) ? above : below) = middle;
  }
  return std::max(bound, above);
}

/// An element's stiffest mode varies along one direction, or at the corners along two or three.
double raised_to_modes(double bound, const Tensor<double>& tensor, Quadrature quadrature) {
  if (quadrature == Quadrature::gauss) return raised_to_eigenvalues(bound, tensor);
  const auto [xx, yy, zz, xy, xz, yz] = tensor;
  // What fluxes() does to the mode of three axes, and to those of two.
  return raised_to_eigenvalues(std::max(bound, xx + yy + zz),
                               {xx + yy, xx + zz, yy + zz, yz, xz, xy});
}

}  // namespace

double largest_eigenvalue(const Problem& problem, const Cells& cells, const Fields& padded) {
  const Rows rows(cells);
  const Lists stored = link_lines(rows, Rates(rows, problem.dt));
  Conductivities conductivities(problem, rows);
  conductivities.set(padded, Form::solid);
  const Arrays arrays{.stride = static_cast<std::ptrdiff_t>(rows.size()),
                      .tissue = conductivities.arrays()};
  const RingKernels& kernels = ring_kernels(usable_vectors(), Form::solid);
  Pages carries(std::size_t{tensor_members} * rows.width());
  Pages tensors(carries.size() * rows.rows());
  double bound = std::numeric_limits<double>::min();
  for (int x = 0; x < rows.planes(); ++x) {
    const List& list = *stored[x];
    std::ranges::fill(carries.span(), 0);
    SpreadParity unchecked;
    kernels.expand(arrays, rows.start(x), list.all(), tensors.data(), carries.data(), unchecked);
    const double* record = tensors.data();
    for (const Line& line : list.all()) {
      for (unsigned lanes = line.elements; lanes != 0; lanes &= lanes - 1) {
        // The coefficients are half of D[a][b] / (h_a h_b).
        const auto get = [&](int m) {
          return 2 * record[m * line_width + std::countr_zero(lanes)];
        };
        bound = raised_to_modes(bound, {get(0), get(1), get(2), get(3), get(4), get(5)},
                                problem.quadrature);
      }
      record += tensor_members * line_width;
    }
  }
  return bound;
}

}  // namespace adhex::model
