#include "model/readout.hpp"

#include <algorithm>
#include <limits>

#include "base/error.hpp"
#include "model/receivers.hpp"

namespace adhex::model {

Readout::Readout(const Problem& problem, int beat, const Cells& cells)
    : problem_(problem),
      beat_(beat),
      cells_(cells),
      first_receiver_(first_receiver_sample(problem.beats[beat], cells)),
      time_count_(problem.beats[beat].timed() ? cells.owned_count() : 0),
      size_(time_count_ + receivers_in(problem.beats[beat], cells.owned()).size() * problem.steps) {
  if (!problem.beats[beat].timed()) return;
  threshold_ = &*std::ranges::find(problem.parameters, "threshold", &Parameter::name)->uniform;
}

std::size_t Readout::place_of(const Sample& sample) const {
  if (is_crossing(sample)) return cells_.owned_index(cells_.owned().cell(sample.cell));
  return time_count_ + std::size_t{sample.cell - first_receiver_} * problem_.steps + sample.step;
}

double Readout::value_of(const Sample& sample) const {
  if (!is_crossing(sample)) return sample.before;
  const double fraction = (*threshold_ - sample.before) / (sample.after - sample.before);
  return problem_.dt * (sample.step + fraction);
}

/// The derivatives of value_of() with respect to the sample's two values.
Sample Readout::slopes_of(const Sample& sample) const {
  if (!is_crossing(sample)) return {sample.cell, sample.step, 1, 0};
  const double rise = sample.after - sample.before;
  const double scale = problem_.dt / (rise * rise);
  return {sample.cell, sample.step, scale * (*threshold_ - sample.after),
          scale * (sample.before - *threshold_)};
}

Fields Readout::values(std::span<const Sample> samples) const {
  Values times(time_count_, std::numeric_limits<double>::quiet_NaN());
  Values traces(size_ - time_count_);
  for (const Sample& sample : samples) {
    const std::size_t place = place_of(sample);
    ADHEX_CHECK(is_crossing(sample) ? place < time_count_ : place - time_count_ < traces.size());
    (is_crossing(sample) ? times[place] : traces[place - time_count_]) = value_of(sample);
  }
  Fields values;
  if (problem_.beats[beat_].timed()) values[activation_name(beat_)] = std::move(times);
  if (problem_.beats[beat_].traced()) values[traces_name(beat_)] = std::move(traces);
  return values;
}

Values Readout::tangent(std::span<const Sample> samples, std::span<const Sample> tangents) const {
  Values change(size_);
  for (std::size_t i = 0; i < samples.size(); ++i) {
    const Sample slope = slopes_of(samples[i]);
    change[place_of(slope)] = slope.before * tangents[i].before + slope.after * tangents[i].after;
  }
  return change;
}

std::vector<Sample> Readout::seeds(std::span<const Sample> samples, const Values& pull) const {
  ADHEX_CHECK(pull.size() == size_);
  std::vector<Sample> seeds;
  seeds.reserve(samples.size());
  for (const Sample& sample : samples) {
    const double factor = pull[place_of(sample)];
    const Sample slope = slopes_of(sample);
    seeds.push_back({sample.cell, sample.step, factor * slope.before, factor * slope.after});
  }
  return seeds;
}

Stragglers Readout::stragglers(std::span<const Sample> samples) const {
  const int late_from = problem_.steps - (problem_.steps + 19) / 20;
  Stragglers found{.never = time_count_};
  for (const Sample& sample : samples) {
    if (!is_crossing(sample)) continue;
    --found.never;
    if (sample.step >= late_from) ++found.late;
  }
  return found;
}

std::vector<std::string> readout_names(const Problem& problem, int beat) {
  std::vector<std::string> names;
  if (problem.beats[beat].timed()) names.push_back(activation_name(beat));
  if (problem.beats[beat].traced()) names.push_back(traces_name(beat));
  return names;
}

const Beat* traced_beat(const Problem& problem, std::string_view array) {
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat) {
    if (!problem.beats[beat].traced()) continue;
    if (array == traces_name(beat) || array == observed_traces_name(problem.beats[beat], beat))
      return &problem.beats[beat];
  }
  return nullptr;
}

std::vector<int> receivers_in(const Beat& beat, const Box& owned) {
  std::vector<int> numbers;
  for (int number = 0; number < std::ssize(beat.receivers); ++number) {
    if (owned.contains(beat.receivers[number].element)) numbers.push_back(number);
  }
  return numbers;
}

std::vector<int> array_shape(const Problem& problem, std::string_view array) {
  const Beat* beat = traced_beat(problem, array);
  if (beat == nullptr) return {problem.grid.shape.begin(), problem.grid.shape.end()};
  return {static_cast<int>(beat->receivers.size()), problem.steps};
}

void for_each_run(const Problem& problem, std::string_view array, const Cells& cells,
                  const std::function<void(std::uint64_t, int)>& visit) {
  if (const Beat* beat = traced_beat(problem, array)) {
    for (const std::uint64_t row : receivers_in(*beat, cells.owned())) {
      visit(row * problem.steps, problem.steps);
    }
    return;
  }
  cells.for_each_run(cells.owned(), [&](const CellRun& run) {
    visit(problem.grid.box().index(run.first), run.count);
  });
}

std::size_t piece_size(const Problem& problem, std::string_view array, const Cells& cells) {
  const Beat* beat = traced_beat(problem, array);
  return beat == nullptr ? cells.owned_count()
                         : receivers_in(*beat, cells.owned()).size() * problem.steps;
}

Digest digest_of(const Problem& problem, std::string_view array, const Cells& cells,
                 const Values& piece) {
  const std::uint64_t key = Digest::key(array);
  const double* next = piece.data();
  Digest digest;
  for_each_run(problem, array, cells, [&](std::uint64_t first, int count) {
    for (int i = 0; i < count; ++i) digest.add(key, first + i, *next++);
  });
  return digest;
}

std::array<std::pair<Index, double>, 8> shares_of(const Grid& grid, Index element, Point fraction) {
  std::array<std::pair<Index, double>, 8> shares{};
  element_corners.for_each([&](Index corner) {
    auto& [cell, share] = shares[element_corners.index(corner)] = {element, 1};
    for (int axis = 0; axis < 3; ++axis) {
      if (!grid.thin(axis)) cell[axis] += corner[axis];
      share *= corner[axis] == 1 ? fraction[axis] : 1 - fraction[axis];
    }
  });
  return shares;
}

}  // namespace adhex::model
