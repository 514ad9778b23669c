#include "model/kernel/elements.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>

#include "model/cell_model.hpp"
#include "model/kernel/planes.hpp"
#include "model/kernel/rates.hpp"

namespace adhex::model {
namespace {

constexpr int first_fibre = 2;

/// The two may be the same.
constexpr auto add_line = [](double* to, const double* from) {
  unroll<line_width / lane_count>([&](int n) {
    store(to + n * lane_count, load(to + n * lane_count) + load(from + n * lane_count));
  });
};

constexpr auto add_to_next = [](const double* from, double* next) { add_line(next, from); };

constexpr auto add_successors = [](double* to, const double* next) {
  Lanes own = load(to);
  unroll<line_width / lane_count>([&](int n) {
    const int after = (n + 1) * lane_count;
    const Lanes following = load(after < line_width ? to + after : next);
    store(to + n * lane_count, own + successors(own, following));
    own = following;
  });
};

/// The transpose of add_successors(). What follows a plane's last line is another thread's, and
/// must not be written even with the same value: that line has nothing to give.
constexpr auto add_to_successors = [](double* from, double* next) {
  if (from[line_width - 1] != 0) next[0] += from[line_width - 1];
  Lanes previous = -Lanes{};
  unroll<line_width / lane_count>([&](int n) {
    const Lanes own = load(from + n * lane_count);
    store(from + n * lane_count, own + predecessors(previous, own));
    previous = own;
  });
};

/// Calls add() for each line of one record and its like in another.
void add_records(Form form, const auto& add, double* record, double* other) {
  for (int at = 0; at < record_lines(form) * line_width; at += line_width)
    add(record + at, other + at);
}

/// Calls visit(place in a padded vector, the cell's first line) for a plane's cells in `tiles`.
void for_each_cell(const Rows& rows, const TileSet& tiles, int x, Form form, double* tensors,
                   const auto& visit) {
  rows.for_each_segment({{x, 0, 0}, {x + 1, rows.rows(), rows.width()}},
                        [&](const Segment& segment) {
                          if (!tiles.reaches(rows.local(segment.first))) return;
                          double* record = tensors + tensor_offset(form, segment.offset);
                          for (int i = 0; i < segment.count; ++i)
                            visit(segment.index + i, record + i);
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

/// Differentiates by the first `count` of diffusivity()'s arguments. Returns the change of the
/// gradients' parity.
template <int count>
[[gnu::flatten]] Parity pull_back_cells(const Rows& rows, const TileSet& tiles, int x, Form form,
                                        double* sensitivities, const TissueValues& tissue,
                                        const TissueGradients& gradients) {
  Parity changes = 0;
  for_each_cell(rows, tiles, x, form, sensitivities, [&](std::size_t index, const double* record) {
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
      unroll<tensor_members>([&](auto m) {
        if (has_member(form, m))
          sum += record[line_of(form, m) * line_width] * derivative<i, double>(std::get<m>(tensor));
      });
      replace(gradients[i][index], gradients[i][index] + sum, changes);
    });
  });
  return changes;
}

/// A solid element's D[a][b] / (h_a h_b), of which its coefficients are half.
Tensor<double> scaled_diffusivity(std::span<const double> coefficients, std::size_t offset) {
  const double* record = &coefficients[tensor_offset(Form::solid, offset)];
  const auto line = [&](int m) { return 2 * record[m * line_width]; };
  return {line(0), line(1), line(2), line(3), line(4), line(5)};
}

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

}  // namespace

Elements::Elements(const Rows& rows, const Lists& stored)
    : rows_(rows), stored_(stored), scales_(coefficient_scales(rows.cells().grid())), order_{0, 1,
                                                                                             2, 3,
                                                                                             4, 5,
                                                                                             6} {
  for (int axis = 0; axis < 3; ++axis) {
    order_[first_fibre + axis] = first_fibre + kernel_axes(rows.cells().grid())[axis];
  }
}

/// A plane at a time, so that it is summed while it is in the cache.
void Elements::assemble_from(const auto& cell_tensor, double* tensors) const {
  const auto write = [&](std::size_t index, double* record) {
    const std::array<double, tensor_members> tensor = cell_tensor(index);
    unroll<tensor_members>([&](int m) {
      if (has_member(form_, m)) record[line_of(form_, m) * line_width] = tensor[m];
    });
  };
  const TileSet all(rows_, true);
  for_each_cell(rows_, all, 0, form_, tensors, write);
  for (int x = 0; x < rows_.planes(); ++x) {
    for_each_cell(rows_, all, x + 1, form_, tensors, write);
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

void Elements::spread(std::span<const Line> lines, double* plane, const auto& add,
                      const auto& next) const {
  for (auto line = lines.rbegin(); line != lines.rend(); ++line) {
    add_records(form_, add, record_of(plane, line->at.here),
                record_of(plane, std::invoke(next, line->at)));
  }
}

Elements::Folded Elements::fold(const Selection& selection, const TissueValues& tissue,
                                double* sensitivities, const TissueGradients& gradients) const {
  const bool only_sigmas = std::all_of(gradients.begin() + first_fibre, gradients.end(),
                                       [](const double* gradient) { return gradient == nullptr; });
  const auto pull_back =
      only_sigmas ? pull_back_cells<first_fibre> : pull_back_cells<tissue_parameters>;
  const auto plane = [&](int x) { return record_of(sensitivities, rows_.start(x)); };
  const Range planes = selection.planes();
  const std::ptrdiff_t lines = selection.packed_size() / line_width;
  Folded folded;
  // The transpose of sum_corners(). What goes to a line that is no neighbour is zero.
  share_planes(planes, lines, [&](int x) {
    Guarded records;
    for (const Line& line : selection.list(x).all())
      records.add(std::span(record_of(plane(x), line.at.here), record_lines(form_) * line_width));
    merge_into(folded.sensitivities, records.actual_parity());
    spread_in_plane(selection.list(x).all(), plane(x));
  });
  // Along x the planes depend on each other, so threads share the rows instead.
  constexpr int height = 16;
  share_planes({0, (rows_.rows() + height - 1) / height}, lines, [&](int group) {
    for (int x = planes.end - 1; x >= planes.begin; --x) {
      const List& list = selection.list(x);
      const auto start = [&](int n) {
        return list.lines.data() + list.rows[std::min(n * height, rows_.rows())];
      };
      spread({start(group), start(group + 1)}, plane(x), add_to_next, &Corners::next_x);
    }
  });
  share_planes(planes, lines, [&](int x) {
    merge_into(folded.gradients,
               pull_back(rows_, selection.tiles(), x, form_, sensitivities,
                         reordered(tissue, order_), reordered(gradients, order_)));
    for (const Line& line : selection.list(x).all()) {
      std::fill_n(record_of(plane(x), line.at.here), record_lines(form_) * line_width, 0);
    }
  });
  return folded;
}

// In place: a sum reads only what follows it in memory.
void Elements::sum_corners(int x, double* coefficients) const {
  double* plane = record_of(coefficients, rows_.start(x));
  const auto add_along = [&](const auto& add, const auto& next) {
    for (const Line& line : stored_[x]->all()) {
      add_records(form_, add, record_of(plane, line.at.here), record_of(plane, next(line.at)));
    }
  };
  add_along(add_line, [](const Corners& at) { return at.next_x; });
  add_along(add_line, [](const Corners& at) { return at.next_y; });
  add_along(add_successors, [](const Corners& at) { return at.here + line_width; });
  for (const Line& line : stored_[x]->all()) scale(line, plane, 1);
}

void Elements::spread_in_plane(std::span<const Line> lines, double* plane) const {
  const double factor = 1 / thin_factor(rows_.cells().grid());
  for (const Line& line : lines) scale(line, plane, factor);
  spread(lines, plane, add_to_successors, [](const Corners& at) { return at.here + line_width; });
  spread(lines, plane, add_to_next, &Corners::next_y);
}

void Elements::scale(const Line& line, double* plane, double factor) const {
  double* record = record_of(plane, line.at.here);
  for (int m = 0; m < tensor_members; ++m) {
    if (!has_member(form_, m)) continue;
    double* member = record + line_of(form_, m) * line_width;
    const double scale = scales_[m] * factor;
    unroll<line_width / lane_count>(
        [&](int n) { store(member + n * lane_count, load(member + n * lane_count) * scale); });
    for (unsigned rest = ~line.elements & 0xff; rest != 0; rest &= rest - 1) {
      member[std::countr_zero(rest)] = 0;
    }
  }
}

double largest_eigenvalue(std::span<const double> coefficients) {
  double bound = std::numeric_limits<double>::min();
  for (std::size_t offset = 0; offset < coefficients.size() / tensor_members; ++offset) {
    bound = raised_to_eigenvalues(bound, scaled_diffusivity(coefficients, offset));
  }
  return bound;
}

double largest_nodal_eigenvalue(std::span<const double> coefficients) {
  double bound = std::numeric_limits<double>::min();
  for (std::size_t offset = 0; offset < coefficients.size() / tensor_members; ++offset) {
    const auto [xx, yy, zz, xy, xz, yz] = scaled_diffusivity(coefficients, offset);
    // What fluxes() does to the mode of three axes, and to those of two.
    bound = raised_to_eigenvalues(std::max(bound, xx + yy + zz),
                                  {xx + yy, xx + zz, yy + zz, yz, xz, xy});
  }
  return bound;
}

}  // namespace adhex::model
