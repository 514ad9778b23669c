#include "model/readout.hpp"

#include <algorithm>

#include <charconv>
#include "base/error.hpp"
#include "model/observables/names.hpp"

namespace adhex::model {

Readout::Readout(const Problem& problem, int beat, const Cells& cells) {
  for (const Observable& output : observables_of(problem.beats[beat])) {
    samplers_[output.kind()] = output.sampler(problem, beat, cells);
    starts_[output.kind()] = size_;
    size_ += sampler(output.kind()).size();
  }
}

Values Readout::tangent(std::span<const Sample> samples, std::span<const Sample> tangents) const {
  Values change(size_);
  for (const Output kind : all_outputs) {
    if (!samplers_[kind]) continue;
    sampler(kind).tangent(samples, tangents, std::span(change).subspan(starts_[kind]));
  }
  return change;
}

std::vector<Sample> Readout::seeds(std::span<const Sample> samples, const Values& pull) const {
  ADHEX_CHECK(pull.size() == size_);
  std::vector<Sample> seeds(samples.size());
  for (const Output kind : all_outputs) {
    if (samplers_[kind]) sampler(kind).seed(samples, std::span(pull).subspan(starts_[kind]), seeds);
  }
  return seeds;
}

std::vector<std::string> readout_names(const Problem& problem, int beat) {
  std::vector<std::string> names;
  for (const Observable& output : observables_of(problem.beats[beat]))
    std::ranges::move(output.output_names(problem.beats[beat], beat), std::back_inserter(names));
  return names;
}

std::vector<std::string> differentiated_states(const Problem& problem, int beat) {
  const std::optional<EndStates>& states = problem.beats[beat].states;
  if (!states) return {};
  return names_of_states(initial_name, states->differentiated, beat);
}

std::string_view sampled_output(std::string_view array) {
  for (const std::string_view end : {"_low", "_high", "_mean"}) {
    if (array.ends_with(end)) return array.substr(0, array.size() - end.size());
  }
  return array;
}

// All such names end in their beat's number.
std::optional<BeatArray> beat_array(const Problem& problem, std::string_view array) {
  array = sampled_output(array);
  const std::string_view digits = array.substr(array.find_last_not_of("0123456789") + 1);
  int number = -1;
  std::from_chars(digits.begin(), digits.end(), number);
  if (number < 0 || number >= std::ssize(problem.beats)) return std::nullopt;
  const Beat& beat = problem.beats[number];
  for (const Observable& output : observables_of(beat)) {
    if (!output.traits().is_sampled) continue;
    if (array == output.output_name(number) || array == output.input_names(beat, number).front())
      return BeatArray{&output, &beat};
  }
  return std::nullopt;
}

std::optional<Table> table_of(const Problem& problem, std::string_view array) {
  const std::optional<BeatArray> found = beat_array(problem, array);
  return found ? found->of->table(problem, *found->beat) : std::nullopt;
}

std::vector<int> receivers_in(const Beat& beat, const Box& owned) {
  std::vector<int> numbers;
  for (int number = 0; number < std::ssize(beat.receivers); ++number) {
    if (owned.contains(beat.receivers[number].element)) numbers.push_back(number);
  }
  return numbers;
}

std::vector<int> array_shape(const Problem& problem, std::string_view array) {
  const std::optional<Table> table = table_of(problem, array);
  if (!table) return {problem.grid.shape.begin(), problem.grid.shape.end()};
  return {table->rows, table->thinned().columns};
}

void for_each_run(const Problem& problem, std::string_view array, const Cells& cells,
                  const std::function<void(std::uint64_t, int)>& visit) {
  if (const std::optional<Table> table = table_of(problem, array)) {
    const auto [of, beat] = beat_array(problem, array).value();
    for (const std::uint64_t row : of->rows_in(problem, *beat, cells.owned()))
      visit(row * table->columns, table->columns);
    return;
  }
  cells.for_each_run(cells.owned(), [&](const CellRun& run) {
    visit(problem.grid.box().index(run.first), run.count);
  });
}

std::size_t piece_size(const Problem& problem, std::string_view array, const Cells& cells) {
  if (!table_of(problem, array)) return cells.owned_count();
  std::size_t size = 0;
  for_each_run(problem, array, cells, [&](std::uint64_t /*first*/, int count) { size += count; });
  return size;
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
