#include "model/kernel/lead_fields.hpp"

#include <bit>
#include <cstring>
#include <mutex>

#include "base/error.hpp"
#include "model/kernel/planes.hpp"
#include "model/observables/signals.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// The rows of a plane whose cells share a LeadSum.
constexpr int rows_of_a_sum = 64;
constexpr unsigned whole_line = (1U << line_width) - 1;

/// With 0 in the other lanes.
void copy_lanes(const double* from, unsigned lanes, double* to) {
  std::memcpy(to, from, line_bytes);
  for (unsigned others = whole_line & ~lanes; others != 0; others &= others - 1)
    to[std::countr_zero(others)] = 0;
}

template <class T>
void in_batches(std::span<const T> lines, const auto& visit) {
  for (std::size_t first = 0; first < lines.size(); first += LeadBatch::most_lines)
    visit(lines.subspan(first, std::min<std::size_t>(LeadBatch::most_lines, lines.size() - first)));
}

}  // namespace

LeadFields::LeadFields(const Problem& problem, const Rows& rows, Vectors vectors)
    : rows_(rows), kernels_(lead_kernels(vectors)), points_(point_electrodes(problem)) {
  const Index axes = kernel_axes(problem.grid);
  const Index extents{rows.planes(), rows.rows(), rows.width()};
  for (int axis = 0; axis < 3; ++axis) {
    for (Index local{}; local[axis] < extents[axis]; ++local[axis])
      positions_[axis].push_back(problem.grid.position(rows.cell(local))[axes[axis]]);
  }
  parity_ = guarded().actual_parity();
}

void LeadFields::set_given(std::vector<std::span<const double>> fields) {
  if (!given_.empty()) return;  // They are the job's inputs, and so the same in every evaluation.
  given_ = std::move(fields);
  for (const auto field : given_) parity_ ^= parity_of(std::as_bytes(field));
}

Guarded LeadFields::guarded() const {
  Guarded tables{"lead fields", parity_};
  tables.add(points_);
  for (const Values& along : positions_) tables.add(along);
  for (const auto field : given_) tables.add(field);
  return tables;
}

std::vector<LeadFields::OwnedLine> LeadFields::owned_lines(const Selection& awake, int x,
                                                           Range rows) const {
  const Box owned = rows_.local(rows_.cells().owned());
  const List& list = awake.list(x);
  std::vector<OwnedLine> found;
  if (x < owned.lo[0] || x >= owned.hi[0]) return found;
  for (int y = std::max(rows.begin, owned.lo[1]); y < std::min(rows.end, owned.hi[1]); ++y) {
    for (int i = list.rows[y]; i < list.rows[y + 1]; ++i) {
      const Line& line = list.lines[i];
      const auto z = static_cast<int>(line.z);
      const auto before = [&](int end) { return (1U << std::clamp(end - z, 0, line_width)) - 1; };
      const unsigned lanes = line.cells & before(owned.hi[2]) & ~before(owned.lo[2]);
      if (lanes == 0) continue;
      found.push_back({rows_.start(x) + line.at.here, {x, y, z}, lanes});
      if (given_.empty()) continue;
      found.back().index =
          rows_.cells().owned_index(rows_.cell({x, y, z + std::countr_zero(lanes)}));
    }
  }
  return found;
}

void LeadFields::place(Lines lines, LeadBatch& batch) const {
  constexpr int multiple = LeadBatch::line_multiple;
  batch.lines = (static_cast<int>(lines.size()) + multiple - 1) / multiple * multiple;
  batch.x = positions_[0][lines.front().local[0]];
  for (std::size_t i = 0; i < lines.size(); ++i) {
    batch.y[i] = positions_[1][lines[i].local[1]];
    std::memcpy(batch.z + i * line_width, &positions_[2][lines[i].local[2]], line_bytes);
  }
}

// A line's owned, awake cells follow each other in an owned vector.
void LeadFields::read_given(std::span<const double> field, Lines lines, double* to) const {
  for (const OwnedLine& line : lines) {
    const double* next = &field[line.index];
    if (line.lanes == whole_line) {
      std::memcpy(to, next, line_bytes);
    } else {
      for (int lane = 0; lane < line_width; ++lane)
        to[lane] = (line.lanes >> lane & 1) != 0 ? *next++ : 0;
    }
    to += line_width;
  }
}

void LeadFields::for_each_few(Lines lines, LeadBatch& batch, const auto& use) const {
  const std::size_t all = points_.size() + given_.size();
  for (std::size_t first = 0; first < all; first += LeadBatch::most_fields) {
    const int count = std::min(LeadBatch::most_fields, static_cast<int>(all - first));
    for (int i = 0; i < count; ++i) {
      if (first + i < points_.size()) {
        kernels_.compute_field(batch, points_[first + i], i);
      } else {
        read_given(given_[first + i - points_.size()], lines, batch.fields[i]);
      }
    }
    use(first, count);
  }
}

void LeadFields::project_lines(Lines lines, Samples arrays, LeadBatch& batch,
                               std::span<LeadSum> sums) const {
  place(lines, batch);
  for (std::size_t sample = 0; sample < arrays.size(); ++sample) {
    double* to = batch.values[sample];
    for (const OwnedLine& line : lines)
      copy_lanes(arrays[sample] + line.offset, line.lanes, std::exchange(to, to + line_width));
    std::fill_n(to, (batch.lines - lines.size()) * line_width, 0);
  }
  for_each_few(lines, batch, [&](std::size_t first, int count) {
    kernels_.project[arrays.size() - 1](batch, count, &sums[first * arrays.size()]);
  });
}

std::vector<ExactSum> LeadFields::project(const Selection& awake, Samples arrays) const {
  ADHEX_CHECK(!arrays.empty() && arrays.size() <= LeadBatch::most_samples);
  const Box owned = rows_.local(rows_.cells().owned());
  const auto electrodes = std::ssize(points_) + std::ssize(given_);
  std::vector<ExactSum> sums(electrodes * arrays.size());
  std::mutex of_sums;
  share_planes(awake.planes(), awake.packed_size() / line_width * electrodes, [&](int x) {
    LeadBatch batch;
    for (int y = owned.lo[1]; y < owned.hi[1]; y += rows_of_a_sum) {
      const std::vector<OwnedLine> lines = owned_lines(awake, x, {y, y + rows_of_a_sum});
      if (lines.empty()) continue;
      std::vector<LeadSum> parts(sums.size());
      in_batches(Lines(lines), [&](Lines some) { project_lines(some, arrays, batch, parts); });
      const std::lock_guard lock(of_sums);
      for (std::size_t i = 0; i < sums.size(); ++i) {
        double sum = 0;
        double rest = 0;
        for (const double part : parts[i].rests) rest += part;
        for (const double part : parts[i].lanes) add_product(sum, rest, part, 1.0);
        sums[i].add(sum);
        sums[i].add(rest);
      }
    }
  });
  return sums;
}

Parity LeadFields::expand_lines(Lines lines, const Values& seeds, Samples arrays,
                                LeadBatch& batch) const {
  place(lines, batch);
  std::memset(batch.values, 0, arrays.size() * sizeof batch.values[0]);
  std::memset(batch.rests, 0, arrays.size() * sizeof batch.rests[0]);
  for_each_few(lines, batch, [&](std::size_t first, int count) {
    kernels_.expand[arrays.size() - 1](batch, count, &seeds[first * arrays.size()]);
  });
  Parity changes = 0;
  for (std::size_t sample = 0; sample < arrays.size(); ++sample) {
    for (int cell = 0; cell < LeadBatch::cells; ++cell)
      batch.values[sample][cell] += batch.rests[sample][cell];
    const double* from = batch.values[sample];
    for (const OwnedLine& line : lines) {
      double values[line_width];
      copy_lanes(std::exchange(from, from + line_width), line.lanes, values);
      replace_line(arrays[sample] + line.offset, values, changes);
    }
  }
  return changes;
}

Parity LeadFields::expand(const Selection& awake, const Values& seeds, Samples arrays) const {
  ADHEX_CHECK(!arrays.empty() && arrays.size() <= LeadBatch::most_samples);
  const auto electrodes = std::ssize(points_) + std::ssize(given_);
  Parity all_changes = 0;
  share_planes(awake.planes(), awake.packed_size() / line_width * electrodes, [&](int x) {
    constexpr double zeros[line_width]{};
    LeadBatch batch;
    Parity changes = 0;
    const std::vector<OwnedLine> lines = owned_lines(awake, x, {0, rows_.rows()});
    in_batches(Lines(lines),
               [&](Lines some) { changes ^= expand_lines(some, seeds, arrays, batch); });
    auto owned = lines.begin();
    for (const Line& line : awake.list(x).all()) {
      const std::ptrdiff_t offset = rows_.start(x) + line.at.here;
      if (owned != lines.end() && owned->offset == offset) {
        ++owned;
      } else {
        for (double* array : arrays) replace_line(array + offset, zeros, changes);
      }
    }
    merge_into(all_changes, changes);
  });
  return all_changes;
}

}  // namespace adhex::model
