#include "model/kernel/elements.hpp"

#include <algorithm>
#include <limits>

#include "model/cell_model.hpp"
#include "model/kernel/rates.hpp"

namespace adhex::model {
namespace {

constexpr int first_fibre = 2;
constexpr int tensor_size = tensor_lines * pencil_width;

/// Row y of the run at `offset`, in an array of Tensors.
double* row_of(double* tensors, std::ptrdiff_t offset, int y) {
  return tensors + (offset + std::ptrdiff_t{y} * pencil_width) * tensor_lines;
}

/// The two may be the same.
void add_tensor(double* to, const double* from) {
  unroll<tensor_size / lane_count>([&](int n) {
    store(to + n * lane_count, load(to + n * lane_count) + load(from + n * lane_count));
  });
}

void add_successors(double* to, const double* next) {
  for (int m = 0; m < tensor_size; m += pencil_width) {
    for (int lane = 0; lane + 1 < pencil_width; ++lane) to[m + lane] += to[m + lane + 1];
    to[m + pencil_width - 1] += next[m];
  }
}

/// The transpose of add_successors().
void add_to_successors(double* from, double* next) {
  for (int m = 0; m < tensor_size; m += pencil_width) {
    next[m] += from[m + pencil_width - 1];
    for (int lane = pencil_width - 1; lane > 0; --lane) from[m + lane] += from[m + lane - 1];
  }
}

/// Calls visit(place in a padded vector, the cell's first line) for a plane's simulated cells.
void for_each_cell(const Pencils& pencils, int x, double* tensors, const auto& visit) {
  pencils.for_each_segment(x, [&](const Segment& segment) {
    double* record = tensors + tensor_offset(segment.offset);
    for (int i = 0; i < segment.count; ++i) visit(segment.index + i, record + i);
  });
}

/// diffusivity() of number(0) ... number(6).
[[gnu::flatten]] auto diffusivity_of(const auto& number) {
  return std::apply([](auto... all) { return diffusivity(all...); },
                    tuple_of<tissue_parameters>(number));
}

template <class T>
std::array<T, tissue_parameters> reordered(const std::array<T, tissue_parameters>& values,
                                           const std::array<int, tissue_parameters>& order) {
  std::array<T, tissue_parameters> result{};
  std::ranges::transform(order, result.begin(), [&](int i) { return values[i]; });
  return result;
}

/// Differentiates by the first `count` of diffusivity()'s arguments.
template <int count>
[[gnu::flatten]] void pull_back_cells(const Pencils& pencils, int x, double* sensitivities,
                                      const TissueValues& tissue,
                                      const TissueGradients& gradients) {
  for_each_cell(pencils, x, sensitivities, [&](std::size_t index, const double* record) {
    const auto tensor = diffusivity_of([&](auto i) {
      if constexpr (i < count) {
        return input<i>(tissue[i][index]);
      } else {
        return tissue[i][index];
      }
    });
    unroll<count>([&](auto i) {
      if (gradients[i] == nullptr) return;
      double sum = 0;
      unroll<tensor_lines>([&](auto m) {
        sum += record[m * pencil_width] * derivative<i, double>(std::get<m>(tensor));
      });
      gradients[i][index] += sum;
    });
  });
}

/// Whether `bound` exceeds every eigenvalue, by Sylvester's criterion.
bool bounds_eigenvalues(double bound, const Tensor<double>& t) {
  const double xx = bound - t.xx;
  if (!(xx > 0)) return false;
  const double yy = bound - t.yy - t.xy * t.xy / xx;
  const double yz = t.yz + t.xy * t.xz / xx;
  return yy > 0 && bound - t.zz - t.xz * t.xz / xx - yz * yz / yy > 0;
}

}  // namespace

Elements::Elements(const Pencils& pencils)
    : pencils_(pencils),
      active_(pencils.size() / pencil_width),
      scales_(coefficient_scales(pencils.cells().grid())),
      order_{0, 1, 2, 3, 4, 5, 6} {
  const Cells& cells = pencils.cells();
  Box inside = cells.padded();
  for (int axis = 0; axis < 3; ++axis) {
    order_[first_fibre + axis] = first_fibre + kernel_axes(cells.grid())[axis];
    if (!cells.grid().thin(axis)) --inside.hi[axis];
  }
  pencils.for_each_segment([&](const Segment& segment) {
    if (!inside.contains(segment.first)) return;
    unsigned bits = 0;
    for (int i = 0; i < std::min(segment.count, inside.hi[2] - segment.first[2]); ++i) {
      bits |= unsigned{cells.element_active(segment.first + Index{0, 0, i})} << i;
    }
    active_[segment.offset / pencil_width] |= bits << segment.offset % pencil_width;
  });
}

/// A plane at a time, so that it is summed while it is in the cache.
void Elements::assemble_from(const auto& cell_tensor, double* tensors) const {
  const auto write = [&](std::size_t index, double* record) {
    const std::array<double, tensor_lines> tensor = cell_tensor(index);
    unroll<tensor_lines>([&](int m) { record[m * pencil_width] = tensor[m]; });
  };
  for_each_cell(pencils_, 0, tensors, write);
  for (int x = 0; x < pencils_.planes(); ++x) {
    for_each_cell(pencils_, x + 1, tensors, write);
    sum_corners(x, tensors);
  }
}

[[gnu::flatten]] void Elements::assemble(const TissueValues& tissue, double* coefficients) const {
  const TissueValues values = reordered(tissue, order_);
  const auto cell_tensor = [&](std::size_t index) {
    return std::apply([](auto... all) { return std::array{all...}; },
                      diffusivity_of([&](int i) { return values[i][index]; }));
  };
  assemble_from(cell_tensor, coefficients);
}

void Elements::assemble_changes(const TissueValues& tissue, const TissueValues& direction,
                                double* changes) const {
  const auto cell_tensor = [&](std::size_t index) {
    const auto number = [&](int i) {
      return Tangent<double>{tissue[order_[i]][index], {{direction[order_[i]][index]}}};
    };
    return std::apply([](auto... all) { return std::array{derivative<0, double>(all)...}; },
                      diffusivity_of(number));
  };
  assemble_from(cell_tensor, changes);
}

void Elements::fold(const TissueValues& tissue, double* sensitivities,
                    const TissueGradients& gradients) const {
  const bool only_sigmas = std::all_of(gradients.begin() + first_fibre, gradients.end(),
                                       [](const double* gradient) { return gradient == nullptr; });
  const auto pull_back =
      only_sigmas ? pull_back_cells<first_fibre> : pull_back_cells<tissue_parameters>;
  // A plane is complete once the one below it has been spread, and is still in the cache then.
  for (int x = pencils_.planes(); x >= 0; --x) {
    spread_to_corners(x - 1, sensitivities);
    pull_back(pencils_, x, sensitivities, reordered(tissue, order_), reordered(gradients, order_));
    for (const Run& run : pencils_.plane(x)) {
      std::fill(row_of(sensitivities, run.here, run.y_begin),
                row_of(sensitivities, run.here, run.y_end), 0);
    }
  }
}

// In place: a sum reads only what follows it in memory.
void Elements::sum_corners(int x, double* coefficients) const {
  const auto add_along = [&](const auto& add, const auto& next) {
    for (const Run& run : pencils_.plane(x)) {
      for (int y = run.y_begin; y < run.y_end; ++y) {
        add(row_of(coefficients, run.here, y), row_of(coefficients, next(run), y));
      }
    }
  };
  add_along(add_tensor, [](const Run& run) { return run.next_x; });
  add_along(add_tensor, [&](const Run& run) { return run.here + pencils_.next_y(); });
  add_along(add_successors, [](const Run& run) { return run.next_z; });
  for (const Run& run : pencils_.plane(x)) scale(run, coefficients, 1);
}

// The transpose of sum_corners(). What goes to a neighbour that is not stored is zero.
void Elements::spread_to_corners(int x, double* sensitivities) const {
  const double factor = 1 / thin_factor(pencils_.cells().grid());
  const auto add_to_next = [](const double* from, double* next) { add_tensor(next, from); };
  const auto add_along = [&](const auto& add, const auto& next) {
    for (std::size_t left = pencils_.plane(x).size(); left > 0; --left) {
      const Run& run = pencils_.plane(x)[left - 1];
      for (int y = run.y_end - 1; y >= run.y_begin; --y) {
        add(row_of(sensitivities, run.here, y), row_of(sensitivities, next(run), y));
      }
    }
  };
  for (const Run& run : pencils_.plane(x)) scale(run, sensitivities, factor);
  add_along(add_to_successors, [](const Run& run) { return run.next_z; });
  add_along(add_to_next, [&](const Run& run) { return run.here + pencils_.next_y(); });
  add_along(add_to_next, [](const Run& run) { return run.next_x; });
}

void Elements::scale(const Run& run, double* tensors, double factor) const {
  for (int y = run.y_begin; y < run.y_end; ++y) {
    double* record = row_of(tensors, run.here, y);
    const unsigned active = active_[run.here / pencil_width + y];
    for (int m = 0; m < tensor_lines; ++m) {
      const double scale = scales_[m] * factor;
      for (int lane = 0; lane < pencil_width; ++lane) record[m * pencil_width + lane] *= scale;
    }
    for (unsigned rest = ~active & 0xff; rest != 0; rest &= rest - 1) {
      for (int m = 0; m < tensor_lines; ++m) record[m * pencil_width + std::countr_zero(rest)] = 0;
    }
  }
}

double largest_eigenvalue(std::span<const double> coefficients) {
  constexpr double slack = 1e-12;
  double bound = std::numeric_limits<double>::min();
  for (std::size_t offset = 0; offset < coefficients.size() / tensor_lines; ++offset) {
    const double* record = &coefficients[tensor_offset(offset)];
    // A coefficient is half of D[a][b] / (h_a h_b).
    const auto line = [&](int m) { return 2 * record[m * pencil_width]; };
    const Tensor<double> tensor{line(0), line(1), line(2), line(3), line(4), line(5)};
    if (bounds_eigenvalues(bound, tensor)) continue;
    double above = (tensor.xx + tensor.yy + tensor.zz) * (1 + slack);
    if (!(above < std::numeric_limits<double>::max()))
      return std::numeric_limits<double>::infinity();
    for (double below = bound; above - below > slack * above;) {
      const double middle = (below + above) / 2;
      (bounds_eigenvalues(middle, tensor) ? above : below) = middle;
    }
    bound = std::max(bound, above);
  }
  return bound;
}

}  // namespace adhex::model
