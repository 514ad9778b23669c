// Only a wavefront's first step meets memory that is not in the cache. Left alone it would wait
// while the other steps leave the memory idle, so each step fetches a share of the next plane.
// Nothing is fetched sooner than that, since a busy cache would drop it before its use.
#pragma once

#include "model/kernel/source.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// The result may lie outside the array.
template <class T>
ADHEX_INLINE T* moved(T* array, std::ptrdiff_t bytes) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<T*>(reinterpret_cast<std::intptr_t>(array) + bytes);
}

ADHEX_INLINE void prefetch(const void* array, std::ptrdiff_t bytes) {
  __builtin_prefetch(moved(array, bytes));
}

/// For a line further down the list. With narrow vectors a line takes so long that the processor
/// keeps up by itself, except in a sheet.
template <Form form>
ADHEX_INLINE void prefetch_soon(const void* array, std::ptrdiff_t bytes) {
#ifndef SOON
  if (one_loop || form == Form::sheet)
#endif
  prefetch(array, bytes);
}

/// Into the second level of the cache, for a later slice.
ADHEX_INLINE void prefetch_later(const double* array, std::ptrdiff_t offset) {
  __builtin_prefetch(moved(array, offset * std::ptrdiff_t{sizeof(double)}), 0, HINT);
}

/// The progress with which a slice begins, if it is to fetch its Lookahead.
ADHEX_INLINE Progress fetching_ahead(const Arrays& arrays, const Slice& slice) {
  const Lookahead& ahead = slice.lookahead;
  Progress progress;
  if (ahead.share.size() <= 0) return progress;
  Fetches& fetches = progress.fetches;
  fetches.next = ahead.lines + ahead.share.begin;
  fetches.end = ahead.lines + ahead.share.end;
  const int computed = slice.live.end - slice.visited.begin;
  fetches.pace = computed > ahead.share.size() ? computed / ahead.share.size() : 1;
  const auto add = [&](const double* first, int fields) ADHEX_INLINE_LAMBDA {
    for (int field = 0; field < fields; ++field)
      fetches.arrays[fetches.count++] = first + ahead.start + field * arrays.stride;
  };
  const bool is_lean = arrays.coefficients == nullptr;
  if (ahead.of_tissue && is_lean) {
    add(arrays.tissue.along, 2);
    if (!arrays.tissue.layered) add(arrays.tissue.fibres, fibre_fields(arrays.form));
  }
  const double* const vector = ahead.of_adjoint         ? arrays.adjoint
                               : ahead.taped == nullptr ? arrays.state
                                                        : nullptr;
  if (vector != nullptr) add(vector, 1);
  fetches.coupled = fetches.count;
  // A large model fetches its gates in its own loop, which has the time to wait.
  if (vector != nullptr && arrays.states <= small_model_states)
    add(vector + arrays.stride, arrays.states - 1);
  if (!ahead.of_tissue) return progress;
  if (!is_lean)
    fetches.coefficients = arrays.coefficients + ahead.start * record_lines(arrays.form);
  fetches.taped_count = ahead.taped_fields;
  fetches.taped = ahead.taped;
  fetches.taped_stride = ahead.taped_stride;
  return progress;
}

class Prefetcher {
 public:
  ADHEX_INLINE explicit Prefetcher(Progress& progress)
      : left_(progress.fetches), wait_(left_.wait) {}

  ADHEX_INLINE void end_batch() const { left_.wait = wait_; }

  /// Once for each line that is computed.
  template <Form form>
  ADHEX_INLINE void count_line() {
    if (--wait_ != 0) [[likely]]
      return;
    // Its members must stay in memory, since the loop has better uses for the registers.
    Fetches* left = &left_;
    asm volatile("" : "+r"(left));
    if (left->next == left->end) return;
    wait_ = left->pace;
    fetch<form>(*left);
  }

 private:
  template <Form form>
  ADHEX_INLINE static void fetch(Fetches& left) {
    prefetch(left.next, lines_ahead * sizeof(Line));
    const Corners& at = left.next++->at;
    const std::ptrdiff_t here = at.here;
    for (int i = 0; i < left.count; ++i)
      prefetch_later(left.arrays[i], i < left.coupled ? at.next_x : here);
    if (left.coefficients != nullptr) {
      const double* const record = held(left.coefficients + here * record_lines(form));
      unroll<record_lines(form)>(
          [&](int n) ADHEX_INLINE_LAMBDA { prefetch_later(record, n * line_width); });
    }
    if (left.taped_count == 0) return;
    const double* const taped = std::exchange(left.taped, moved(left.taped, line_bytes));
    for (int i = 0; i < left.taped_count; ++i) prefetch_later(taped, i * left.taped_stride);
  }

  Fetches& left_;
  int wait_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
