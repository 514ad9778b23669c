#include "model/loss.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "model/readout.hpp"

namespace adhex::model {
namespace {

double threshold_of(const Problem& problem) {
  return *std::ranges::find(problem.parameters, "threshold", &Parameter::name)->uniform;
}

std::size_t place_of(const Cells& cells, const Sample& sample) {
  return cells.owned_index(cells.owned().cell(sample.cell));
}

/// The derivatives of a crossing's time with respect to the two values around it.
Sample slopes(const Sample& sample, double threshold, double dt) {
  const double rise = sample.after - sample.before;
  const double scale = dt / (rise * rise);
  return {sample.cell, sample.step, scale * (threshold - sample.after),
          scale * (sample.before - threshold)};
}

const Values& input(const Fields& inputs, const std::string& name) {
  const auto found = inputs.find(name);
  if (found == inputs.end()) bad_input("the job lacks the input {}", name);
  return found->second;
}

}  // namespace

Values activation_times(const Problem& problem, const Cells& cells,
                        std::span<const Sample> samples) {
  const double threshold = threshold_of(problem);
  Values times(cells.owned_count(), std::numeric_limits<double>::quiet_NaN());
  for (const Sample& sample : samples) {
    const double fraction = (threshold - sample.before) / (sample.after - sample.before);
    times[place_of(cells, sample)] = problem.dt * (sample.step + fraction);
  }
  return times;
}

Values activation_tangent(const Problem& problem, const Cells& cells,
                          std::span<const Sample> samples, std::span<const Sample> tangents) {
  const double threshold = threshold_of(problem);
  Values change(cells.owned_count());
  for (std::size_t i = 0; i < samples.size(); ++i) {
    const Sample slope = slopes(samples[i], threshold, problem.dt);
    change[place_of(cells, slope)] =
        slope.before * tangents[i].before + slope.after * tangents[i].after;
  }
  return change;
}

std::vector<Sample> activation_seeds(const Problem& problem, const Cells& cells,
                                     std::span<const Sample> samples, const Values& pull) {
  const double threshold = threshold_of(problem);
  std::vector<Sample> seeds;
  seeds.reserve(samples.size());
  for (const Sample& sample : samples) {
    const double factor = pull[place_of(cells, sample)];
    const Sample slope = slopes(sample, threshold, problem.dt);
    seeds.push_back({sample.cell, sample.step, factor * slope.before, factor * slope.after});
  }
  return seeds;
}

/// One observation: a weighted mean of the times at one place, or at eight.
struct BeatLoss::Term {
  std::span<const std::size_t> places;
  std::span<const double> shares;
  double observed;
  double weight;
  bool held_out;
  double time = 0;
  bool reached = true;
  double scale = 1;  ///< What its weight is multiplied by in the sum of the weights.
};

BeatLoss::BeatLoss(const Problem& problem, int beat, const Cells& cells, const Fields& inputs)
    : beat_(problem.beats[beat]),
      cells_(cells),
      steps_(problem.steps),
      end_time_(problem.dt * problem.steps) {
  if (beat_.observation == Observation::none) return;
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
void BeatLoss::for_each_trace_term(const Values& traces, Visit visit) const {
  const double whole = 1;
  std::size_t i = 0;
  for (const int receiver : receivers_in(beat_, cells_.owned())) {
    const bool held_out = is_held_out(beat_, receiver);
    for (const std::size_t end = i + steps_; i < end; ++i) {
      const double given = (*observed_)[i];
      if (std::isnan(given)) continue;
      visit(beat_.observation == Observation::cotangent
                ? Term{{&i, 1}, {&whole, 1}, 0, given, false, traces[i]}
                : Term{{&i, 1}, {&whole, 1}, given, 1, held_out, traces[i], true, given * given});
    }
  }
}

template <class Visit>
void BeatLoss::for_each_term(const Values& times, Visit visit) const {
  if (beat_.traced() && observed_ != nullptr) return for_each_trace_term(times, visit);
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

std::vector<ExactSum> BeatLoss::sums(const Values& times, double offset) const {
  std::vector<ExactSum> sums(loss_sums);
  for_each_term(times, [&](const Term& term) {
    const double residual = term.time + offset - term.observed;
    sums[term.held_out ? sum_held_out_weight : sum_weight].add(term.weight * term.scale);
    sums[term.held_out ? sum_held_out_square : sum_square].add(term.weight * residual * residual);
    if (term.held_out) return;
    sums[sum_residual].add(term.weight * residual);
    if (!term.reached) sums[sum_unreached_weight].add(term.weight);
  });
  return sums;
}

Values BeatLoss::pull(const Values& times, double offset, double total_weight) const {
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

}  // namespace adhex::model
