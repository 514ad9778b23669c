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
  windows_ = Pages(problem_.round_steps * (2 * layout_.plane_reach() + 1) *
                   (2 * layout_.reach() + layout_.tile()));
  seams_ = Pages(problem_.round_steps * layout_.planes() * 2 * layout_.reach());
}

/// The plane's values from the start of the tile on. Two reaches of the last tile's lie before.
double* StencilStepper::window(int left, std::ptrdiff_t plane) {
  const std::ptrdiff_t ring = 2 * layout_.plane_reach() + 1;
  const std::ptrdiff_t seam = 2 * layout_.reach();
  return windows_.data() + (left * ring + plane % ring) * (seam + layout_.tile()) + seam;
}

void StencilStepper::retreat_cells(std::size_t slot, int left, std::ptrdiff_t plane,
                                   Interval tile) {
  const auto [planes, whole] = layout_.extent(left);
  const Interval line = tile.within(whole);
  double* values = window(left, plane);
  if (!planes.contains(plane) || line.size() == 0) {
    std::fill_n(values, tile.size(), 0);
    return;
  }
  Stretch stretch = stretch_at(Vector::adjoint, 0, left, plane, line);
  stretch.next = std::fill_n(values, line.begin - tile.begin, 0);
  std::fill_n(stretch.next + line.size(), tile.end - line.end, 0);
  stretch.tape = tape_at(slot, left, plane, line.begin);
  std::ranges::transform(of(Vector::adjoint).parameters, gradients_at_.begin(), [&](Pages& sums) {
    return sums.size() == group ? nullptr : sums.data() + layout_.offset(plane, line.begin);
  });
  stretch.gradients = gradients_at_.data();
  kernels_.retreat(stretch);
}

Interval StencilStepper::gather_cells(int left, std::ptrdiff_t plane, Interval tile) {
  const auto [planes, whole] = layout_.extent(left + 1);
  const Interval line = whole.within(tile.shifted(-layout_.reach()));
  if (!planes.contains(plane) || line.size() == 0) return {};
  const Stretch stretch = stretch_at(Vector::adjoint, 0, left + 1, plane, line);
  std::ranges::transform(taps_, of(Vector::adjoint).taps_at.begin(), [&](const Tap& tap) {
    return window(left, plane - layout_.planes_apart(tap.offset)) + (line.begin - tile.begin) -
           layout_.places_apart(tap.offset);
  });
  kernels_.gather(stretch);
  return line.shifted(layout_.offset(plane, 0));
}

void StencilStepper::retreat(Round round, std::size_t tape_slot, std::span<const Sample> seeds) {
  const std::ptrdiff_t length = 2 * layout_.reach();
  layout_.sweep(round.steps, [&](int left, std::ptrdiff_t plane, Interval tile) {
    const Interval line = layout_.extent(left).line;
    double* seam = seams_.data() + (left * layout_.planes() + plane) * length;
    double* before = window(left, plane) - length;
    if (tile.begin <= line.begin) std::fill_n(seam, length, 0);
    std::copy_n(seam, length, before);
    retreat_cells(tape_slot, left, plane, tile);
    std::copy_n(before + tile.size(), length, seam);
    const Interval done = gather_cells(left, plane - layout_.plane_reach(), tile);
    receivers_.add(round.steps - 1 - left, seeds, {done.begin, done.end},
                   values(Vector::adjoint, 0));
  });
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
