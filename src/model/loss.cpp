#include "model/loss.hpp"

#include <algorithm>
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
  std::uint64_t point = 0;               ///< As in a Residual.
  const Electrode* electrode = nullptr;  ///< Null in a map.
  std::uint64_t cell = 0;                ///< In a map, its global index.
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
    if (beat_.recording && beat_.recording->pixelated) pixels_ = &input(inputs, pixels_name(beat));
    const auto outside = [&](double pixel) {
      return !(pixel >= 0 && pixel < static_cast<double>(cells.grid().box().size()));
    };
    if (pixels_ != nullptr && std::ranges::any_of(*pixels_, outside)) {
      bad_input("a pixel lies outside the grid");
    }
    return;
  }
  electrodes_ = Bytes::adopt(observed).to_vector<Electrode>();
  for (const Electrode& electrode : electrodes_) {
    if (!cells.owned().contains(electrode.element) || !cells.element_active(electrode.element)) {
      bad_input("electrode {} lies in no active element of its block", electrode.number + 1);
    }
  }
}

std::uint64_t TimeLoss::pixel_at(const Index& cell, std::size_t place) const {
  return pixels_ == nullptr ? cells_.grid().box().index(cell)
                            : static_cast<std::uint64_t>((*pixels_)[place]);
}

bool TimeLoss::is_set_aside(const Term& term) const {
  return std::ranges::binary_search(set_aside_, term.point);
}

template <class Visit>
void TimeLoss::for_each_term(const Values& times, const Box& box, Visit visit) const {
  const auto interpolate = [&](Term term) {
    for (std::size_t i = 0; i < term.places.size(); ++i) {
      const double time = times[term.places[i]];
      term.time += term.shares[i] * (std::isnan(time) ? end_time_ : time);
      if (std::isnan(time) && term.shares[i] > 0) term.reached = false;
    }
    visit(term);
  };
  for (const Electrode& electrode : electrodes_) {
    if (!box.contains(electrode.element)) continue;
    std::array<std::size_t, 8> places{};
    std::array<double, 8> shares{};
    const auto corners = shares_of(cells_.grid(), electrode.element, electrode.fraction);
    for (std::size_t i = 0; i < corners.size(); ++i) {
      places[i] = cells_.padded_index(corners[i].first);
      shares[i] = corners[i].second;
    }
    interpolate({places, shares, electrode.observed, electrode.weight,
                 is_held_out(beat_, cells_.grid(), electrode),
                 static_cast<std::uint64_t>(electrode.number), &electrode});
  }
  if (observed_ == nullptr) return;
  const double whole = 1;
  cells_.for_each(box, [&](Index cell, auto) {
    const std::size_t i = cells_.owned_index(cell);
    const double observed = (*observed_)[i];
    if (std::isnan(observed)) return;
    if (beat_.observation == Observation::cotangent) {
      return interpolate({{&i, 1}, {&whole, 1}, 0, observed, false});
    }
    const std::uint64_t pixel = pixel_at(cell, i);
    interpolate({{&i, 1},
                 {&whole, 1},
                 observed,
                 weights_ == nullptr ? 1 : (*weights_)[i],
                 is_held_out(beat_, cells_.grid(), pixel),
                 pixel,
                 nullptr,
                 cells_.grid().box().index(cell)});
  });
}

std::vector<Residual> TimeLoss::residuals(const Values& times, double offset,
                                          const Box& box) const {
  std::vector<Residual> found;
  if (beat_.observation == Observation::cotangent) return found;
  const Grid& grid = cells_.grid();
  for_each_term(times, box, [&](const Term& term) {
    if (term.electrode == nullptr && term.weight == 0) return;
    const Point position = term.electrode == nullptr ? grid.position(grid.box().cell(term.point))
                                                     : position_of(grid, *term.electrode);
    found.push_back({term.point, position, term.weight, term.observed, term.time + offset,
                     term.held_out, term.reached});
  });
  return found;
}

std::vector<Index> TimeLoss::held_out_cells() const {
  std::vector<Index> found;
  cells_.for_each(cells_.owned(), [&](Index cell, std::size_t i) {
    if (observed_ == nullptr || std::isnan((*observed_)[i])) return;
    if (is_held_out(beat_, cells_.grid(), pixel_at(cell, i))) found.push_back(cell);
  });
  return found;
}

std::vector<ExactSum> TimeLoss::sums(const Values& times, double offset) const {
  std::vector<ExactSum> sums(loss_sums);
  for_each_term(times, cells_.owned(), [&](const Term& term) {
    if (is_set_aside(term)) return;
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
  for_each_term(times, cells_.owned(), [&](const Term& term) {
    if (term.held_out || is_set_aside(term)) return;
    const double slope = beat_.observation == Observation::cotangent
                             ? term.weight
                             : term.weight * (term.time + offset - term.observed) / total_weight;
    for (std::size_t i = 0; i < term.places.size(); ++i) {
      pull[term.places[i]] += slope * term.shares[i];
    }
  });
  return pull;
}

Values TimeLoss::rerecorded(const Values& times,
                            const std::function<double(const Recorded&)>& record) const {
  Values map = observed_ == nullptr ? Values() : *observed_;
  std::vector<Electrode> electrodes = electrodes_;
  for_each_term(times, cells_.owned(), [&](const Term& term) {
    const bool listed = term.electrode != nullptr;
    (listed ? electrodes[term.electrode - electrodes_.data()].observed : map[term.places[0]]) =
        record(
            {term.point, listed ? term.point : term.cell, term.weight, term.observed, term.time});
  });
  return reads_ghosts() ? Bytes::adopt(std::move(electrodes)).to_vector<double>() : map;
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

void TraceLoss::for_each_step(const Values& traces, double gain,
                              const std::function<void(double, double)>& visit) const {
  if (beat_.of_traces() != Observation::traces) return;
  for_each_observed([&](std::size_t i, double observed, bool held_out) {
    if (held_out || i % steps_ == 0 || std::isnan((*observed_)[i - 1])) return;
    visit(gain * traces[i - 1] - (*observed_)[i - 1], gain * traces[i] - observed);
  });
}

double gain_of(const Beat& beat, std::span<const ExactSum> sums) {
  const double square = sums[sum_simulated_square].value();
  return beat.fit_gain && std::isnormal(square) ? sums[sum_product].value() / square : beat.gain;
}

}  // namespace adhex::model
