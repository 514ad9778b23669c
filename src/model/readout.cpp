#include "model/readout.hpp"

#include <algorithm>

#include "model/loss.hpp"

namespace adhex::model {
namespace {

class ActivationTimes final : public Readout {
 public:
  ActivationTimes(const Problem& problem, const Cells& cells) : problem_(problem), cells_(cells) {}

  Values values(std::span<const Sample> samples) const override {
    return activation_times(problem_, cells_, samples);
  }
  Values tangent(std::span<const Sample> samples, std::span<const Sample> tangents) const override {
    return activation_tangent(problem_, cells_, samples, tangents);
  }
  std::vector<Sample> seeds(std::span<const Sample> samples, const Values& pull) const override {
    return activation_seeds(problem_, cells_, samples, pull);
  }
  Stragglers stragglers(std::span<const Sample> samples) const override {
    const int late_from = problem_.steps - (problem_.steps + 19) / 20;
    const auto late = std::ranges::lower_bound(samples, late_from, {}, &Sample::step);
    return {cells_.owned_count() - samples.size(), static_cast<std::size_t>(samples.end() - late)};
  }

 private:
  const Problem& problem_;
  const Cells& cells_;
};

class Traces final : public Readout {
 public:
  explicit Traces(int steps) : steps_(steps) {}

  Values values(std::span<const Sample> samples) const override {
    Values traces(samples.size());
    for (const Sample& sample : samples) traces[place_of(sample)] = sample.before;
    return traces;
  }
  Values tangent(std::span<const Sample> /*samples*/,
                 std::span<const Sample> tangents) const override {
    return values(tangents);
  }
  std::vector<Sample> seeds(std::span<const Sample> samples, const Values& pull) const override {
    std::vector<Sample> seeds(samples.begin(), samples.end());
    for (Sample& seed : seeds) seed.before = pull[place_of(seed)];
    return seeds;
  }
  Stragglers stragglers(std::span<const Sample> /*samples*/) const override { return {}; }

 private:
  std::size_t place_of(const Sample& sample) const { return sample.cell * steps_ + sample.step; }

  std::size_t steps_;
};

}  // namespace

std::unique_ptr<Readout> make_readout(const Problem& problem, int beat, const Cells& cells) {
  if (problem.beats[beat].traced()) return std::make_unique<Traces>(problem.steps);
  return std::make_unique<ActivationTimes>(problem, cells);
}

std::string readout_name(const Problem& problem, int beat) {
  return problem.beats[beat].traced() ? traces_name(beat) : activation_name(beat);
}

std::uint64_t readout_size(const Problem& problem, const BlockInfo& block) {
  const Box owned = problem.partition().box(block.id);
  std::uint64_t most = 0;
  for (const Beat& beat : problem.beats) {
    most = std::max(most,
                    beat.traced() ? receivers_in(beat, owned).size() * problem.steps : block.cells);
  }
  return most;
}

const Beat* traced_beat(const Problem& problem, std::string_view array) {
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat) {
    if (!problem.beats[beat].traced()) continue;
    if (array == traces_name(beat) || array == observed_name(beat)) return &problem.beats[beat];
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
