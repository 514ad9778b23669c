// The reverse pass and its accumulators. The gather trails the pointwise part by a stencil's reach,
// both across the planes and within them, so the values between the two never leave a small window.
#include "model/stencil/stepper.hpp"

#include "base/two_sum.hpp"

namespace adhex::model::stencil {

void StencilStepper::start_adjoint() {
  clear(Vector::adjoint);
  std::vector<Pages>& pages = of(Vector::adjoint).parameter_pages;
  pages.clear();
  gradients_.clear();
  gradient_errors_.clear();
  for (const Parameter& p : problem_.parameters) {
    gradients_.push_back(p.differentiate ? add_array(pages) : nullptr);
    gradient_errors_.push_back(p.differentiate ? add_array(pages) : nullptr);
  }
  state_.parity(Vector::adjoint) = accumulators_parity_ = 0;
  if (seams_.size() == 0) seams_ = Pages(Windows::seams(layout_, problem_.round_steps));
}

Reverse StencilStepper::reverse_at(int step, std::span<double> slot, const Windows& windows,
                                   const Visit& visit) {
  const auto part = [&](int left, std::ptrdiff_t plane, Interval line, int awake_in) {
    return Reverse::Part{layout_.offset(plane, line.begin), cells_in(left, plane, line),
                         live_[left].data(), moment(awake_in)};
  };
  const Reverse::Part pointwise = part(visit.stage, visit.plane, visit.line, step);
  return {.pointwise = pointwise,
          .gather = part(visit.stage + 1, visit.plane - layout_.plane_reach(),
                         visit.line.shifted(-layout_.reach()), step - 1),
          .window = windows.at(visit),
          .to_errors = windows.to_errors(),
          .count = visit.line.size(),
          .taps = {windows.distances(visit), weights_.data(), weights_.size()},
          .norm = norm_[0],
          .dt = problem_.dt,
          .parameters = of(Vector::state).parameters[visit.plane].data(),
          .adjoints = of(Vector::adjoint).fields.data(),
          .errors = of(Vector::adjoint).fields.data() + info_.states.size(),
          .gradients = gradients_.data(),
          .gradient_errors = gradient_errors_.data(),
          .tape = tape_at(slot, visit.stage, pointwise.cells)};
}

void StencilStepper::reverse(Round round, std::span<const Sample> seeds) {
  const Tape::Slot slot = tape_.release(round);
  const Wavefront wavefront(layout_, round.steps);
  const bool wide = !state_.has_plain_adjoint();
  const Windows windows(layout_, wavefront, taps_, seams_.data(), wide);
  std::vector<Parities> parities(wavefront.tiles());
  wavefront.sweep([&](const Visit& visit) {
    const int stage = round.steps - 1 - visit.stage;
    Reverse reverse = reverse_at(round.first_step + stage, slot.values, windows, visit);
    reverse.parities = &parities[visit.tile];
    windows.take_seam(visit);
    kernels_.reverse(reverse, wide ? Arithmetic::wide : Arithmetic::plain);
    windows.leave_seam(visit);
    kernels_.seed({.list = patches_.touching(reverse.gather.cells),
                   .seeds = seeds.data() + stage * patches_.receivers(),
                   .cells = reverse.gather.cells,
                   .live = reverse.gather.live,
                   .adjoint = reverse.adjoints[0],
                   .errors = wide ? reverse.errors[0] : nullptr,
                   .parities = reverse.parities});
  });
  state_.parity(Vector::adjoint) ^= total(parities, &Parities::vector);
  accumulators_parity_ ^= total(parities, &Parities::accumulators);
  slot.check(total(parities, &Parities::tape));
}

Parity StencilStepper::fold(Fields& padded_gradient) {
  Parity of_gradient = 0;
  Parity of_accumulators = 0;
  for (std::size_t p = 0; p < problem_.parameters.size(); ++p) {
    if (!problem_.parameters[p].differentiate) continue;
    Values& gradient = padded_gradient.at(problem_.parameters[p].name);
    double* sums = gradients_[p];
    double* errors = gradient_errors_[p];
    layout_.for_each(cells_, [&](auto at, auto i) {
      double total = gradient[i];
      double error = state_.has_plain_adjoint() ? 0 : errors[at];
      add_keeping_error(total, error, sums[at]);
      add_keeping_error(total, error, std::exchange(error, 0));
      replace(gradient[i], total, of_gradient);
      replace(sums[at], 0, of_accumulators);
      if (!state_.has_plain_adjoint()) replace(errors[at], error, of_accumulators);
    });
  }
  accumulators_parity_ ^= of_accumulators;
  return of_gradient;
}

Values StencilStepper::accumulators() const {
  Values all;
  for (std::size_t p = 0; p < problem_.parameters.size(); ++p) {
    if (!problem_.parameters[p].differentiate) continue;
    for (const double* sums : {gradients_[p], gradient_errors_[p]})
      layout_.for_each(cells_, [&](auto at, auto /*i*/) { all.push_back(sums[at]); });
  }
  return all;
}

void StencilStepper::set_accumulators(const Values& values) {
  ADHEX_CHECK(values.size() == 2 * cells_.padded_count() * std::popcount(wanted_));
  const double* next = values.data();
  for (std::size_t p = 0; p < problem_.parameters.size(); ++p) {
    if (!problem_.parameters[p].differentiate) continue;
    for (double* sums : {gradients_[p], gradient_errors_[p]})
      layout_.for_each(
          cells_, [&](auto at, auto /*i*/) { replace(sums[at], *next++, accumulators_parity_); });
  }
}

std::vector<Guarded> StencilStepper::guarded_in_reverse() const {
  Guarded accumulators{"accumulators", accumulators_parity_};
  for (const Pages& pages : of(Vector::adjoint).parameter_pages) accumulators.add(pages.span());
  return {state_.guarded(Vector::adjoint), accumulators};
}

}  // namespace adhex::model::stencil
