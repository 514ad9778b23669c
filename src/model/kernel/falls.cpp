// This file is compiled once for each instruction set.
#include "model/kernel/falls.hpp"

#include <algorithm>

#include "model/numbers/lanes.hpp"
#include "model/scratch.hpp"

namespace adhex::model {

/// Only the portable build has it, so that no other shares its part of the standard library.
void merge_crossings(Crossing* first, Crossing* middle, Crossing* end);

inline namespace ADHEX_VECTORS_NAME {
namespace {

void copy_live_lines(const double* plane, const Slice& slice, double* to) {
  for (const Line& line : slice.lines_in(slice.live)) {
    for (int lane = 0; lane < line_width; lane += lane_count, to += lane_count)
      store(to, load(plane + line.at.here + lane));
  }
}

[[gnu::flatten]] Crossing* advance_with_falls(const FallSearch& search, const Arrays& arrays,
                                              const Slice& slice, Crossing* crossings) {
  const std::size_t size = std::size_t{line_width} * slice.live.size();
  double* const before = scratch(Scratch::falls, 2 * size);
  const double* const after = arrays.state + slice.start;
  const double* const changes = search.with_tangent ? arrays.tangent + slice.start : nullptr;
  copy_live_lines(after, slice, before);
  if (changes != nullptr) copy_live_lines(changes, slice, before + size);

  Crossing* const rises_end = search.kernel(arrays, slice, crossings);
  Crossing* end = rises_end;
  const Lanes level = Lanes{} + search.level;
  const double* old = before;
  for (const Line& line : slice.lines_in(slice.live)) {
    const double* const now = after + line.at.here;
    unsigned fallen = 0;
    for (int lane = 0; lane < line_width; lane += lane_count)
      fallen |= reaching(below(load(now + lane), level), load(old + lane), level) << lane;
    for (; fallen != 0; fallen &= fallen - 1) {
      const int lane = __builtin_ctz(fallen);
      *end++ = {line.place + lane, old[lane], now[lane], changes == nullptr ? 0 : old[size + lane],
                changes == nullptr ? 0 : changes[line.at.here + lane]};
    }
    old += line_width;
  }
  if (rises_end != crossings && end != rises_end) merge_crossings(crossings, rises_end, end);
  return end;
}

}  // namespace

extern const FallKernel own_fall_kernel;
const FallKernel own_fall_kernel = advance_with_falls;

}  // namespace ADHEX_VECTORS_NAME

#if !defined(ADHEX_VECTORS_AVX2) && !defined(ADHEX_VECTORS_AVX512)

namespace avx2 {
extern const FallKernel own_fall_kernel;
}
namespace avx512 {
extern const FallKernel own_fall_kernel;
}

FallKernel fall_kernel(Vectors vectors) {
  const std::array builds{portable::own_fall_kernel, avx2::own_fall_kernel,
                          avx512::own_fall_kernel};
  return builds[static_cast<int>(vectors)];
}

[[gnu::noinline]] void merge_crossings(Crossing* first, Crossing* middle, Crossing* end) {
  std::ranges::inplace_merge(first, middle, end, {}, &Crossing::place);
}

#endif

}  // namespace adhex::model
