// The gates of a few steps, from their first values and from each step's voltage on the tape.
// "Gates" are all states but the voltage. They need no neighbours, and get a forward step's bits.
#pragma once

#include "model/kernel/cell_parameters.hpp"
#include "model/kernel/prefetch.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

template <class Model, class Parameters>
[[gnu::flatten]] void replay_gates(const Arrays& arrays, std::ptrdiff_t start,
                                   std::span<const Line> lines, TapedLines tape,
                                   std::span<const PlaneState> planes, SpreadParity& parity) {
  constexpr int states = Model::states.size();
  const Parameters parameters(arrays);
  const double dt = arrays.dt;
  const std::ptrdiff_t stride = planes[0].stride;
  const auto steps = static_cast<int>(planes.size());
  double* voltages[taped_stride]{};
  for (int n = 0; n < steps; ++n) voltages[n] = planes[n].voltage;
  LaneParity written;
  const double* taped = tape.first;
  const int ahead = knob[1], ring = knob[6];
  for (const Line& line : lines) {
    if (ahead) unroll<states + taped_stride - 1>([&](int n) { prefetch(taped + n * tape.stride, ahead * line_bytes); });
    if (ring) unroll<taped_stride>([&](int n) { unroll<states>([&](int i) { prefetch(voltages[n] + i * stride + (&line)[ring].at.here, 0); }); });
    const std::ptrdiff_t here = line.at.here;
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
      const int lane = part * lane_count;
      const auto field = [&](int n) { return held(load(taped + n * tape.stride + lane)); };
      Lanes state[states];
      unroll<states>([&](int i) { state[i] = field(i); });
#pragma GCC unroll 4
      for (int n = 0; n < taped_stride; ++n) {
        unroll<states>([&](int i) {
          store(voltages[n] + i * stride + here + lane, state[i]);
          written.add(state[i]);
        });
        if (n + 1 == steps) break;
        auto now = tuple_of<states>([&](int i) { return state[i]; });
        auto next = Model::step(now, parameters.template at<Lanes>(start + here + lane), dt);
        unroll<states>([&](auto i) {
          state[i] = i == 0 ? field(states + n) : widen<Lanes>(std::get<i>(next));
        });
      }
    });
    taped += line_width;
  }
  written.add_to(parity);
}

template <class Model, class Parameters>
constexpr GateKernel gate_kernel() {
  if constexpr (is_small<Model>) return replay_gates<Model, Parameters>;
  return nullptr;
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
