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
  if (line_parts == 1 || form == Form::sheet) prefetch(array, bytes);
}

/// Into the second level of the cache, for a later slice.
ADHEX_INLINE void prefetch_later(const double* array, std::ptrdiff_t offset) {
  __builtin_prefetch(moved(array, offset * std::ptrdiff_t{sizeof(double)}), 0, 2);
}

class Prefetcher {
 public:
  ADHEX_INLINE Prefetcher(const Lookahead& lookahead, const Progress& progress)
      : lookahead_(&lookahead),
        next_(lookahead.share.begin + progress.fetched),
        wait_(progress.wait) {}

  ADHEX_INLINE void save(Progress& progress) const {
    progress.fetched = static_cast<int>(next_ - lookahead_->share.begin);
    progress.wait = wait_;
  }

  /// Once for each line that is computed. Says whether one is to be fetched now.
  ADHEX_INLINE bool due() {
    if (--wait_ != 0) [[likely]]
      return false;
    if (next_ >= lookahead_->share.end) return false;
    wait_ = lookahead_->pace;
    ++next_;
    return true;
  }

  /// All that a step needs of that line. The coupled field is read one plane further on.
  template <bool reverse>
  ADHEX_INLINE void fetch(const Arrays& arrays, const TapePlace& tape, Form form) const {
    const double* fields = reverse ? arrays.adjoint : arrays.state;
    prefetch_later(fields, lookahead_->start + at().next_x);
    // A large model fetches its gates in its own loop, which has the time to wait for them.
    const int states = arrays.states <= small_model_states ? arrays.states : 1;
    for (int i = 1; i < states; ++i) prefetch_later(fields, offset() + i * arrays.stride);
    tensors(form, arrays.coefficients);
    if (!reverse) return;
    tensors(form, arrays.sensitivities);
    for (int i = 0; i < tape.rewound_gates; ++i) {
      prefetch_later(tape.gates, lookahead_->taped + (next_ - 1) * line_width + i * tape.stride);
    }
  }

 private:
  ADHEX_INLINE void tensors(Form form, const double* array) const {
    const int lines = record_lines(form);
#pragma GCC unroll 6
    for (int line = 0; line < lines; ++line) {
      prefetch_later(array, offset() * lines + line * line_width);
    }
  }

  ADHEX_INLINE const Corners& at() const { return lookahead_->lines[next_ - 1].at; }
  ADHEX_INLINE std::ptrdiff_t offset() const { return lookahead_->start + at().here; }

  const Lookahead* lookahead_;
  std::ptrdiff_t next_;
  int wait_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
