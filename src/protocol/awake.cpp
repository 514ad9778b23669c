#include "protocol/awake.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "model/larchmont.hpp"

namespace adhex {
namespace {

/// ms for which a tile is awake before the front comes, and after.
constexpr double lead = 30;
constexpr double lag = 18;

constexpr std::size_t phases_per_beat = 16;
constexpr std::size_t most_phases = 64;
constexpr std::size_t most_shares = 1 << 17;
constexpr double most_rays = 4e6;

/// A front from a point is slow while it is still curved. The delay is that of the built-in tissue.
double arrival(const model::Stimulus& stimulus, double dt, const Point& speed, const Point& at) {
  const bool sphere = stimulus.shape == model::Stimulus::Shape::sphere;
  double squared = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double nearest = sphere
                               ? stimulus.center[axis]
                               : std::min(std::max(at[axis], stimulus.lo[axis]), stimulus.hi[axis]);
    squared += std::pow((at[axis] - nearest) / speed[axis], 2);
  }
  const double head_start = sphere ? stimulus.radius / std::ranges::max(speed) : 0;
  const double travel = std::max(std::sqrt(squared) - head_start, 0.0);
  return stimulus.first_step * dt + 1 + travel + (sphere ? 2.15 * std::log1p(travel / 4) : 0);
}

/// The share of `box` that is awake in each phase, from `side` cubed samples.
std::vector<double> shares_of(const model::Problem& problem, const model::Beat& beat,
                              const Point& speed, const Box& box, int side, int phases) {
  const double length = problem.steps * problem.dt / phases;
  std::vector<double> shares(phases);
  Box{{}, {side, side, side}}.for_each([&](Index cell) {
    for (int axis = 0; axis < 3; ++axis) {
      cell[axis] = box.lo[axis] + box.extent(axis) * (2 * cell[axis] + 1) / (2 * side);
    }
    double time = INFINITY;
    for (const model::Stimulus& stimulus : beat.stimuli) {
      time = std::min(time, arrival(stimulus, problem.dt, speed, problem.grid.position(cell)));
    }
    for (int phase = 0; phase < phases; ++phase) {
      const double overlap =
          std::min(time + lag, (phase + 1) * length) - std::max(time - lead, phase * length);
      if (overlap > 0) shares[phase] += std::min(overlap / length, 1.0) / (side * side * side);
    }
  });
  return shares;
}

}  // namespace

double Awake::mean(std::size_t block, std::size_t blocks) const {
  if (shares.empty()) return 1;
  const std::size_t count = shares.size() / blocks;
  const auto row = std::span(shares).subspan(block * count, count);
  return std::accumulate(row.begin(), row.end(), 0.0) / 255 / static_cast<double>(count);
}

int phases_of(const model::Problem& problem) {
  if (!problem.sleeps) return 0;
  const std::size_t in_all = std::min(most_phases, most_shares / problem.blocks.size());
  return static_cast<int>(std::min(phases_per_beat, in_all / problem.beats.size()));
}

/// Only the nodes see where a stimulus's region lies.
Awake guess_awake(const Job& job) {
  const model::Problem& problem = job.problem;
  const Point speed =
      job.larchmont_seed ? model::larchmont_front : job.provenance.appraisal.front_speed;
  if (!problem.sleeps || !std::ranges::all_of(speed, [](double v) { return v > 0; })) return {};
  double rays = 1;
  for (const model::Beat& beat : problem.beats) {
    const auto region = model::Stimulus::Shape::region;
    if (std::ranges::count(beat.stimuli, region, &model::Stimulus::shape) > 0) return {};
    rays += static_cast<double>(beat.stimuli.size() * problem.blocks.size());
  }
  const int phases = phases_of(problem);
  const int side = std::min(static_cast<int>(std::cbrt(most_rays / rays)), 4);
  if (phases == 0 || side == 0) return {};
  Awake awake{phases};
  for (const model::BlockInfo& block : problem.blocks) {
    const Box box = problem.partition().box(block.id);
    for (const model::Beat& beat : problem.beats) {
      for (const double share : shares_of(problem, beat, speed, box, side, phases)) {
        awake.shares.push_back(static_cast<std::uint8_t>(std::lround(255 * share)));
      }
    }
  }
  return awake;
}

}  // namespace adhex
