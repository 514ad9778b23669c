#include "model/loss.hpp"

#include <cmath>
#include <span>

#include "model/readout.hpp"

namespace adhex::model {
namespace {

const Values& input(const Fields& inputs, const std::string& name) {
  const auto found = inputs.find(name);
  if (found == inputs.end()) bad_input("the job lacks the input {}", name);
  return found->second;
}

}  // namespace

/// One observation: a weighted mean of the times at one place, or at eight.
struct TimeLoss::Term {
  std::span<const std::size_t> places;
  std::span<const double> shares;
  double observed;
  double weight;
  bool held_out;
  double time = 0;
  bool reached = true;
};

TimeLoss::TimeLoss(const Problem& problem, int beat, const Cells& cells, const Fields& inputs)
    : beat_(problem.beats[beat]), cells_(cells), end_time_(problem.dt * problem.steps) {
  if (beat_.of_times() == Observation::none) return;
  const Values& observed = input(inputs, observed_name(beat));
  if (!reads_ghosts()) {
    observed_ = &observed;
    if (beat_.weighted) weights_ = &input(inputs, weights_name(beat));
    return;
  }
  electrodes_ = Bytes::adopt(observed).to_vector<Electrode>();
  for (const Electrode& electrode : electrodes_) {
    if (!cells.owned().contains(electrode.element) || !cells.element_active(electrode.element)) {
      bad_input("electrode {} lies in no active element of its block", electrode.number + 1);
    }
  }
}

template <class Visit>
void TimeLoss::for_each_term(const Values& times, Visit visit) const {
  const auto interpolate = [&](Term term) {
    for (std::size_t i = 0; i < term.places.size(); ++i) {
      const double time = times[term.places[i]];
      term.time += term.shares[i] * (std::isnan(time) ? end_time_ : time);
      if (std::isnan(time) && term.shares[i] > 0) term.reached = false;
    }
    visit(term);
  };
  for (const Electrode& electrode : electrodes_) {
    std::array<std::size_t, 8> places{};
    std::array<double, 8> shares{};
    const auto corners = shares_of(cells_.grid(), electrode.element, electrode.fraction);
    for (std::size_t i = 0; i < corners.size(); ++i) {
      places[i] = cells_.padded_index(corners[i].first);
      shares[i] = corners[i].second;
    }
    interpolate({places, shares, electrode.observed, electrode.weight,
                 is_held_out(beat_, electrode.number)});
  }
  if (observed_ == nullptr) return;
  const double whole = 1;
  cells_.for_each(cells_.owned(), [&](Index cell, std::size_t i) {
    const double observed = (*observed_)[i];
    if (std::isnan(observed)) return;
    if (beat_.observation == Observation::cotangent) {
      return interpolate({{&i, 1}, {&whole, 1}, 0, observed, false});
    }
    interpolate({{&i, 1},
                 {&whole, 1},
                 observed,
                 weights_ == nullptr ? 1 : (*weights_)[i],
                 beat_.held_out > 0 && is_held_out(beat_, cells_.grid().box().index(cell))});
  });
}

std::vector<ExactSum> TimeLoss::sums(const Values& times, double offset) const {
  std::vector<ExactSum> sums(loss_sums);
  for_each_term(times, [&](const Term& term) {
    const double residual = term.time + offset - term.observed;
    sums[term.held_out ? sum_held_out_weight : sum_weight].add(term.weight);
    sums[term.held_out ? sum_held_out_square : sum_square].add(term.weight * residual * residual);
    if (term.held_out) return;
    sums[sum_residual].add(term.weight * residual);
    if (!term.reached) sums[sum_unreached_weight].add(term.weight);
  });
  return sums;
}

Values TimeLoss::pull(const Values& times, double offset, double total_weight) const {
  Values pull(times.size());
  for_each_term(times, [&](const Term& term) {
    if (term.held_out) return;
    const double slope = beat_.observation == Observation::cotangent
                             ? term.weight
                             : term.weight * (term.time + offset - term.observed) / total_weight;
    for (std::size_t i = 0; i < term.places.size(); ++i) {
      pull[term.places[i]] += slope * term.shares[i];
    }
  });
  return pull;
}

TraceLoss::TraceLoss(const Problem& problem, int beat, const Cells& cells, const Fields& inputs)
    : beat_(problem.beats[beat]), cells_(cells), steps_(problem.steps) {
  if (beat_.of_traces() == Observation::none) return;
  observed_ = &input(inputs, observed_traces_name(beat_, beat));
}

/// Calls visit(place, observed, held_out).
template <class Visit>
void TraceLoss::for_each_observed(Visit visit) const {
  if (observed_ == nullptr) return;
  std::size_t i = 0;
  for (const int receiver : receivers_in(beat_, cells_.owned())) {
    const bool held_out = is_held_out(beat_, receiver);
    for (const std::size_t end = i + steps_; i < end; ++i) {
      if (!std::isnan((*observed_)[i])) visit(i, (*observed_)[i], held_out);
    }
  }
}

std::vector<ExactSum> TraceLoss::sums(const Values& traces, double gain) const {
  std::vector<ExactSum> sums(loss_sums);
  for_each_observed([&](std::size_t i, double observed, bool held_out) {
    if (beat_.of_traces() == Observation::cotangent) {
      return sums[sum_residual].add(observed * traces[i]);
    }
    const double residual = gain * traces[i] - observed;
    sums[held_out ? sum_held_out_weight : sum_weight].add(observed * observed);
    sums[held_out ? sum_held_out_square : sum_square].add(residual * residual);
    if (held_out || !beat_.fit_gain) return;
    sums[sum_product].add(traces[i] * observed);
    sums[sum_simulated_square].add(traces[i] * traces[i]);
  });
  return sums;
}

// A fitted gain is at its minimum, so its own change adds nothing to the derivative.
Values TraceLoss::pull(const Values& traces, double gain, double total_weight) const {
  const bool linear = beat_.of_traces() == Observation::cotangent;
  Values pull(traces.size());
  for_each_observed([&](std::size_t i, double observed, bool held_out) {
    if (held_out && !linear) return;
    const double slope = linear ? observed : gain * (gain * traces[i] - observed) / total_weight;
    pull[i] += beat_.trace_weight * slope;
  });
  return pull;
}

double gain_of(const Beat& beat, std::span<const ExactSum> sums) {
  const double square = sums[sum_simulated_square].value();
  return beat.fit_gain && std::isnormal(square) ? sums[sum_product].value() / square : beat.gain;
}

}  // namespace adhex::model
