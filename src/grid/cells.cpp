#include "grid/cells.hpp"

#include <algorithm>
#include <cstring>
#include <functional>

namespace adhex {
namespace {

using Flags = std::vector<std::uint8_t>;

/// Eight flags at a time, so `combine` must keep its bytes apart. `out` may be `left`.
void combine_flags(const std::uint8_t* left, const std::uint8_t* right, std::size_t count,
                   std::uint8_t* out, const auto& combine) {
  std::size_t i = 0;
  for (std::uint64_t one = 0, other = 0; i + sizeof one <= count; i += sizeof one) {
    std::memcpy(&one, left + i, sizeof one);
    std::memcpy(&other, right + i, sizeof other);
    one = combine(one, other);
    std::memcpy(out + i, &one, sizeof one);
  }
  for (; i < count; ++i) out[i] = static_cast<std::uint8_t>(combine(left[i], right[i]));
}

/// One byte for each cell of `frame`, which reaches one cell beyond `known` at a wall.
Flags tissue_in(const Box& frame, const Box& known, const Bytes& mask) {
  if (!mask.empty() && mask.size() != (known.size() + 7) / 8) {
    bad_input("a block's mask has {} bytes for {} cells", mask.size(), known.size());
  }
  Flags tissue(frame.size());
  std::size_t bit = 0;
  for (int x = known.lo[0]; x < known.hi[0]; ++x) {
    for (int y = known.lo[1]; y < known.hi[1]; ++y) {
      std::uint8_t* row = &tissue[frame.index({x, y, known.lo[2]})];
      if (mask.empty()) {
        std::fill_n(row, known.extent(2), 1);
        continue;
      }
      for (int z = 0; z < known.extent(2); ++z, ++bit) row[z] = mask.data()[bit / 8] >> bit % 8 & 1;
    }
  }
  return tissue;
}

}  // namespace

Cells::Cells(const Grid& grid, const Box& owned, int depth, const Bytes& mask)
    : grid_(grid), depth_(depth), owned_(owned), padded_(grid.pad(owned, depth)) {
  const Index step{grid.thin(0) ? 0 : 1, grid.thin(1) ? 0 : 1, grid.thin(2) ? 0 : 1};
  const Box frame = padded_.grown(step);
  const std::size_t plane = static_cast<std::size_t>(frame.extent(1)) * frame.extent(2);
  const std::array<std::size_t, 3> strides{step[0] * plane,
                                           static_cast<std::size_t>(step[1]) * frame.extent(2),
                                           static_cast<std::size_t>(step[2])};
  // Both tests separate by axis. What runs over the frame's edge reaches no padded cell.
  Flags active = tissue_in(frame, mask_box(grid, owned, depth), mask);
  for (const std::size_t stride : strides) {
    combine_flags(active.data(), active.data() + stride, active.size() - stride, active.data(),
                  std::bit_and());
  }
  Flags corners = active;
  Flags before;
  for (const std::size_t stride : strides) {
    before = corners;
    combine_flags(before.data() + stride, before.data(), before.size() - stride,
                  corners.data() + stride, std::plus());
  }
  flags_.resize(padded_.size());
  Box{padded_.lo, {padded_.hi[0], padded_.hi[1], padded_.lo[2] + 1}}.for_each([&](Index first) {
    combine_flags(&corners[frame.index(first)], &active[frame.index(first)], padded_.extent(2),
                  &flags_[padded_.index(first)], [](std::uint64_t count, std::uint64_t is_active) {
                    return count | is_active * active_bit;
                  });
  });
  owned_rows_ = find_rows(owned_);
  padded_rows_ = find_rows(padded_);
}

Cells::Rows Cells::find_rows(const Box& box) const {
  Rows rows;
  for (int x = box.lo[0]; x < box.hi[0]; ++x) {
    for (int y = box.lo[1]; y < box.hi[1]; ++y) {
      rows.starts.push_back(static_cast<std::uint32_t>(rows.spans.size()));
      const std::uint8_t* row = &flags_[padded_.index({x, y, box.lo[2]})];
      const std::uint8_t* end = row + box.extent(2);
      for (const std::uint8_t* last = row; last != end;) {
        const std::uint8_t* first = std::find_if(last, end, [](auto flag) { return flag != 0; });
        if (first == end) break;
        last = static_cast<const std::uint8_t*>(std::memchr(first, 0, end - first));
        if (last == nullptr) last = end;
        rows.spans.push_back({box.lo[2] + static_cast<int>(first - row),
                              box.lo[2] + static_cast<int>(last - row), rows.count});
        rows.count += last - first;
      }
    }
  }
  rows.starts.push_back(static_cast<std::uint32_t>(rows.spans.size()));
  return rows;
}

Values Cells::pad(const Values& owned) const {
  ADHEX_CHECK(owned.size() == owned_count());
  Values padded(padded_count());
  const double* next = owned.data();
  for_each_run(owned_, [&](const CellRun& run) {
    std::copy_n(next, run.count, &padded[padded_index(run.first)]);
    next += run.count;
  });
  return padded;
}

Values Cells::unpad(const Values& padded) const {
  ADHEX_CHECK(padded.size() == padded_count());
  Values owned;
  owned.reserve(owned_count());
  for_each_run(owned_, [&](const CellRun& run) {
    const double* first = &padded[padded_index(run.first)];
    owned.insert(owned.end(), first, first + run.count);
  });
  return owned;
}

}  // namespace adhex
