// How a cell model's kernel goes through a slice: the inflows of a few lines, and then their cells.
#pragma once

#include <algorithm>

#include "model/kernel/prefetch.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

template <class Model>
inline constexpr bool is_small = Model::states.size() <= small_model_states;

/// The lines whose cells are stepped in one go. A large model's loop is slow to start again.
template <class Model>
inline constexpr int group_lines = is_small<Model>&& one_loop ? 256 : 64;

template <int size>
ADHEX_INLINE void in_pieces(Range lines, const auto& visit) {
  for (int first = lines.begin; first < lines.end; first += size)
    visit(Range{first, std::min(first + size, lines.end)});
}

/// Calls take(a line, the inflow of each of its parts) for each of the group.
template <class Model, class N>
ADHEX_INLINE void take_inflows(InflowKernel kernel, const Arrays& arrays, const Slice& slice,
                               Range group, Progress& progress, const auto& take) {
  N inflows[group_lines<Model>][line_parts];
  kernel(arrays, slice, group, progress, reinterpret_cast<double*>(inflows));
  const auto* parts = inflows;
  for (const Line& line : slice.lines_in(group)) take(line, *parts++);
}

/// The same for any number of lines.
template <class Model, class N>
ADHEX_INLINE void for_each_inflow(InflowKernel kernel, const Arrays& arrays, const Slice& slice,
                                  Range lines, Progress& progress, const auto& take) {
  in_pieces<group_lines<Model>>(lines, [&](Range group) ADHEX_INLINE_LAMBDA {
    take_inflows<Model, N>(kernel, arrays, slice, group, progress, take);
  });
}

/// A large model's line takes long, and its states fill the first-level cache sooner.
template <class Model>
inline constexpr int states_ahead = is_small<Model> ? lines_ahead : 2;

/// Where each state of a cell model starts. A small model has a register for each.
template <class Model>
class States {
 public:
  ADHEX_INLINE States(double* first, std::ptrdiff_t stride) : stride_(stride) {
    unroll<kept>([&](int i) ADHEX_INLINE_LAMBDA { starts_[i] = held(first + i * stride); });
  }

  ADHEX_INLINE double* operator[](int i) const {
    return is_small<Model> ? starts_[i] : starts_[0] + i * stride_;
  }

 private:
  static constexpr int kept = is_small<Model> ? Model::states.size() : 1;

  double* starts_[kept];
  std::ptrdiff_t stride_;
};

/// The parts of a line that are stepped together. Parts that share their code are slower, so only a
/// large model's do.
template <class Model>
inline constexpr int joint_parts = is_small<Model> ? line_parts : 1;

/// Whether a part of a line is passed over: a large model's step is dear, and it has no live lane.
template <class Model>
ADHEX_INLINE bool is_skipped(std::uint8_t live, int part) {
  return !is_small<Model> && (live >> part * lane_count) % (1 << lane_count) == 0;
}

/// Something of each of them. A std::array would drop a vector's attributes.
template <class T, std::size_t parts>
using Parts = T[parts];

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
