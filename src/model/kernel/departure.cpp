#include "model/kernel/departure.hpp"

#include <limits>

#include "band/tiles.hpp"
#include "base/error.hpp"
#include "model/numbers/lanes.hpp"

namespace adhex::model {

// It first finds all lines, so that the processor fetches many at once.
double largest_departure(const Rows& rows, const Lists& stored, const double* voltage,
                         const Box& cells, double rest) {
  const Box box = rows.local(cells);
  if (box.empty()) return 0;
  const int first_z = box.lo[2] - box.lo[2] % line_width;
  const unsigned wanted = ((1U << box.extent(2)) - 1) << (box.lo[2] - first_z);  // In two lines.
  struct Found {
    const double* values;
    std::uint8_t lanes;
  };
  ADHEX_CHECK(std::ranges::max(box.shape()) <= band::tile_side);
  std::array<Found, std::size_t{2} * band::tile_side * band::tile_side> found;
  std::size_t count = 0;
  for (int x = box.lo[0]; x < box.hi[0]; ++x) {
    const List& list = *stored[x];
    const double* const plane = voltage + rows.start(x);
    for (int y = box.lo[1]; y < box.hi[1]; ++y) {
      const std::span<const int> row = rows.row(x, y);
      std::size_t i = std::ssize(row) == rows.per_row()
                          ? first_z / line_width
                          : std::ranges::lower_bound(row, first_z) - row.begin();
      for (; i < row.size() && row[i] < box.hi[2]; ++i) {
        const std::size_t line = list.rows[y] + i;
        const std::uint8_t lanes = list.lines[line].cells & wanted >> (row[i] - first_z);
        found[count++] = {plane + line * line_width, lanes};
        __builtin_prefetch(plane + line * line_width, 0, 2);
      }
    }
  }
  Lanes most{};
  LaneMask broken{};
  for (const auto& [values, lanes] : std::span(found).first(count)) {
#pragma GCC unroll 4
    for (int part = 0; part < line_width / lane_count; ++part) {
      const Lanes difference =
          only(lanes_of(lanes, part), load(values + std::ptrdiff_t{part} * lane_count) - rest);
      broken |= difference != difference;  // NOLINT(misc-redundant-expression)
      most = larger(most, larger(difference, -difference));
    }
  }
  if (!all_lanes(~broken)) return std::numeric_limits<double>::infinity();
  static_assert(lane_count == 2);
  return std::max(most[0], most[1]);
}

}  // namespace adhex::model
