// Only a wavefront's first step meets memory that is not in the cache. Left alone it would wait
// while the other steps leave the memory idle, so each step fetches a share of the next plane.
#pragma once

#include "model/kernel/strip.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// The address may lie outside the array.
ADHEX_INLINE void prefetch(const void* array, std::ptrdiff_t bytes) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  __builtin_prefetch(reinterpret_cast<void*>(reinterpret_cast<std::intptr_t>(array) + bytes));
}

/// Row y of a field, from the offset of a run's row 0.
ADHEX_INLINE void prefetch_row(const double* field, std::ptrdiff_t run, std::ptrdiff_t y) {
  prefetch(field, run * std::ptrdiff_t{sizeof(double)} + y * line_bytes);
}

/// The run that stands in another plane where run `number` stands in this one.
ADHEX_INLINE const Run& counterpart(std::span<const Run> runs, std::size_t number) {
  return runs[std::min(number, runs.size() - 1)];
}

class Prefetcher {
 public:
  ADHEX_INLINE Prefetcher(const Lookahead& lookahead, std::size_t number) : pace_(lookahead.pace) {
    const Run& run = counterpart(lookahead.runs, number);
    const int begin = std::max(run.y_begin, lookahead.rows.begin);
    const int end = std::min(run.y_end, lookahead.rows.end);
    at_ = run.here * std::ptrdiff_t{sizeof(double)} + begin * line_bytes +
          (end - begin) * lookahead.skipped;
    next_x_ = (run.next_x - run.here) * std::ptrdiff_t{sizeof(double)};
  }

  /// The coupled field is read one plane further on than the others.
  template <int states>
  ADHEX_INLINE void vector(const double* fields, std::ptrdiff_t stride) const {
    prefetch(fields, at_ + next_x_);
    for (int i = 1; i < states; ++i) field(fields + i * stride);
  }

  ADHEX_INLINE void field(const double* values) const { prefetch(values, at_); }

  ADHEX_INLINE void tensors(const double* array) const {
    prefetch(array, at_ * tensor_lines);
    prefetch(array, at_ * tensor_lines + line_bytes);
  }

  /// Once for each strip.
  ADHEX_INLINE void rates(const Arrays& arrays) const {
    const std::ptrdiff_t bytes = at_ / line_bytes * std::ptrdiff_t{sizeof(*arrays.rate_places)};
    prefetch(arrays.rate_places, bytes);
    prefetch(arrays.rate_places, bytes + line_bytes / 2);
  }

  ADHEX_INLINE void next() { at_ += pace_; }

 private:
  std::ptrdiff_t at_;  ///< Bytes into a field.
  std::ptrdiff_t next_x_;
  std::ptrdiff_t pace_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
