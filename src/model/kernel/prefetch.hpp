// Only a wavefront's first step meets memory that is not in the cache. Left alone it would wait
// while the other steps leave the memory idle, so each step fetches a share of the next plane.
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
  if (one_loop || form == Form::sheet) prefetch(array, bytes);
}

/// Into the second level of the cache, for a later slice.
ADHEX_INLINE void prefetch_later(const double* array, std::ptrdiff_t offset) {
  __builtin_prefetch(moved(array, offset * std::ptrdiff_t{sizeof(double)}), 0, 2);
}

/// The progress with which a slice begins, if it is to fetch its Lookahead.
template <bool reverse>
ADHEX_INLINE Progress fetching_ahead(const Arrays& arrays, const Slice& slice) {
  const Lookahead& ahead = slice.lookahead;
  const auto at = [](const double* array, std::ptrdiff_t offset) ADHEX_INLINE_LAMBDA {
    return moved(array, offset * std::ptrdiff_t{sizeof(double)});
  };
  const double* const fields = (reverse ? arrays.adjoint : arrays.state) + ahead.start;
  const std::ptrdiff_t tensors = ahead.start * record_lines(arrays.form);
  const Range share = ahead.share.size() > 0 ? ahead.share : Range{};
  return {
      .fetches = {.next = ahead.lines + share.begin,
                  .end = ahead.lines + share.end,
                  .pace = ahead.pace,
                  // A large model fetches its gates in its own loop, which has the time to wait.
                  .gate_count = arrays.states <= small_model_states ? arrays.states - 1 : 0,
                  .coupled = fields,
                  .gates = at(fields, arrays.stride),
                  .coefficients = arrays.coefficients + arrays.bx * tensors,
                  .sensitivities = at(arrays.sensitivities, arrays.bc * tensors),
                  .taped_gates = at(slice.tape.gates, ahead.taped + share.begin * line_width),
                  .stride = arrays.stride,
                  .taped_stride = slice.tape.stride}};
}

class Prefetcher {
 public:
  ADHEX_INLINE explicit Prefetcher(Progress& progress)
      : left_(progress.fetches), wait_(left_.wait) {}

  ADHEX_INLINE void end_batch() const { left_.wait = wait_; }

  /// Once for each line that is computed.
  template <Form form, bool reverse>
  ADHEX_INLINE void count_line() {
    if (--wait_ != 0) [[likely]]
      return;
    // Its members must stay in memory, since the loop has better uses for the registers.
    Fetches* left = &left_;
    asm volatile("" : "+r"(left));
    if (left->next == left->end) return;
    wait_ = left->pace;
    fetch<form, reverse>(*left);
  }

 private:
  /// All that a step needs of the next line. The coupled field is read one plane further on.
  template <Form form, bool reverse>
  ADHEX_INLINE static void fetch(Fetches& left) {
    const Corners& at = left.next++->at;
    const std::ptrdiff_t here = at.here;
    prefetch_later(left.coupled, at.next_x);
    constexpr int lines = record_lines(form);
    const auto record = [&](const double* tensors) ADHEX_INLINE_LAMBDA {
      const double* const first = held(tensors + here * lines);
      unroll<lines>([&](int n) ADHEX_INLINE_LAMBDA { prefetch_later(first, n * line_width); });
    };
    record(left.coefficients);
    if (reverse) record(left.sensitivities);
    const double* const taped = left.taped_gates;
    if (reverse) left.taped_gates = moved(taped, line_bytes);
#pragma GCC unroll 4
    for (int gate = 0; gate < small_model_states - 1; ++gate) {
      if (gate == left.gate_count) break;
      prefetch_later(left.gates, here + gate * left.stride);
      if (reverse) prefetch_later(taped, gate * left.taped_stride);
    }
  }

  Fetches& left_;
  int wait_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
