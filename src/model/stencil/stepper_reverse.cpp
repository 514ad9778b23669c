// A step's transpose has two parts. The pointwise one gives the adjoint of each cell's stencil sum,
// and the gather spreads that with the taps mirrored. The gather trails by a stencil's reach, both
// across the planes and within them, so the values between the two never leave a small window.
#include "model/stencil/stepper.hpp"

namespace adhex::model::stencil {

void StencilStepper::start_adjoint() {
  clear(Vector::adjoint);
  std::vector<Pages>& sums = of(Vector::adjoint).parameters;
  sums.clear();
  for (const Parameter& p : problem_.parameters) {
    sums.emplace_back(p.differentiate ? layout_.size() : group);
  }
  gradients_at_.resize(sums.size());
  if (windows_.size() > 0) return;
  windows_ = Pages((2 * layout_.plane_reach() + 1) * (2 * layout_.reach() + layout_.tile()));
  seams_ = Pages(layout_.planes() * 2 * layout_.reach());
}

/// The plane's values from the start of the tile on. Two reaches of the last tile's lie before.
double* StencilStepper::window(std::ptrdiff_t plane) {
  const std::ptrdiff_t seam = 2 * layout_.reach();
  return windows_.data() + plane % (2 * layout_.plane_reach() + 1) * (seam + layout_.tile()) + seam;
}

void StencilStepper::retreat_cells(std::size_t slot, int left, std::ptrdiff_t plane,
                                   Interval tile) {
  const auto [planes, whole] = layout_.extent(left);
  const Interval line = tile.within(whole);
  double* values = window(plane);
  if (!planes.contains(plane) || line.size() == 0) {
    std::fill_n(values, tile.size(), 0);
    return;
  }
  Stretch stretch = stretch_at(Vector::adjoint, left, plane, line);
  stretch.next = std::fill_n(values, line.begin - tile.begin, 0);
  std::fill_n(stretch.next + line.size(), tile.end - line.end, 0);
  stretch.tape = tape_at(slot, left, plane, line.begin);
  std::ranges::transform(of(Vector::adjoint).parameters, gradients_at_.begin(), [&](Pages& sums) {
    return sums.size() == group ? nullptr : sums.data() + layout_.offset(plane, line.begin);
  });
  stretch.gradients = gradients_at_.data();
  kernels_.retreat(stretch);
}

void StencilStepper::gather_cells(int left, std::ptrdiff_t plane, Interval tile) {
  const auto [planes, whole] = layout_.extent(left + 1);
  const Interval line = whole.within({tile.begin - layout_.reach(), tile.end - layout_.reach()});
  if (!planes.contains(plane) || line.size() == 0) return;
  const Stretch stretch = stretch_at(Vector::adjoint, left + 1, plane, line);
  std::ranges::transform(taps_, of(Vector::adjoint).taps_at.begin(), [&](const Tap& tap) {
    return window(plane - layout_.planes_apart(tap.offset)) + (line.begin - tile.begin) -
           layout_.places_apart(tap.offset);
  });
  kernels_.gather(stretch);
}

void StencilStepper::retreat_tile(std::size_t slot, int left, Interval tile) {
  const auto [planes, whole] = layout_.extent(left + 1);
  const std::ptrdiff_t trail = layout_.plane_reach();
  const std::ptrdiff_t length = 2 * layout_.reach();
  for (std::ptrdiff_t plane = planes.begin - trail; plane < planes.end + trail; ++plane) {
    double* seam = seams_.data() + plane * length;
    if (tile.begin == whole.begin) {
      std::fill_n(window(plane) - length, length, 0);
    } else {
      std::copy_n(seam, length, window(plane) - length);
    }
    retreat_cells(slot, left, plane, tile);
    if (tile.end < whole.end + layout_.reach()) {
      std::copy_n(window(plane) + tile.size() - length, length, seam);
    }
    gather_cells(left, plane - trail, tile);
  }
}

void StencilStepper::retreat(Round round, std::size_t tape_slot, std::span<const Sample> seeds) {
  for (int left = 0; left < round.steps; ++left) {
    const Interval whole = layout_.extent(left + 1).line;
    for (auto first = whole.begin; first < whole.end + layout_.reach(); first += layout_.tile()) {
      retreat_tile(tape_slot, left, {first, first + layout_.tile()});
    }
    receivers_.add(seeds, round.first_step + round.steps - 1 - left, values(Vector::adjoint, 0));
  }
}

void StencilStepper::fold(Fields& padded_gradient) {
  for (std::size_t p = 0; p < problem_.parameters.size(); ++p) {
    if (!problem_.parameters[p].differentiate) continue;
    Values& gradient = padded_gradient.at(problem_.parameters[p].name);
    double* sums = of(Vector::adjoint).parameters[p].data();
    layout_.for_each(cells_, [&](auto at, auto i) { gradient[i] += std::exchange(sums[at], 0); });
  }
}

Values StencilStepper::accumulators() const {
  Values all;
  for (std::size_t p = 0; p < problem_.parameters.size(); ++p) {
    if (!problem_.parameters[p].differentiate) continue;
    const double* sums = arrays_[static_cast<int>(Vector::adjoint)].parameters[p].data();
    layout_.for_each(cells_, [&](auto at, auto /*i*/) { all.push_back(sums[at]); });
  }
  return all;
}

void StencilStepper::set_accumulators(const Values& values) {
  ADHEX_CHECK(values.size() == std::popcount(wanted_) * cells_.padded_count());
  const double* next = values.data();
  for (std::size_t p = 0; p < problem_.parameters.size(); ++p) {
    if (!problem_.parameters[p].differentiate) continue;
    double* sums = of(Vector::adjoint).parameters[p].data();
    layout_.for_each(cells_, [&](auto at, auto /*i*/) { sums[at] = *next++; });
  }
}

}  // namespace adhex::model::stencil
