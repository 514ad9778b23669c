#include "protocol/awake.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "band/tiles.hpp"
#include "model/band/choice.hpp"
#include "model/band/lone_cell.hpp"
#include "model/band/premises.hpp"
#include "protocol/rays.hpp"
#include "protocol/work_meter.hpp"

namespace adhex {
namespace {

constexpr std::size_t phases_per_beat = 16;
constexpr std::size_t most_phases = 64;
constexpr std::size_t most_shares = 1 << 17;
constexpr double most_looks = 4e6;

/// For how many ms a tile is awake before the front comes, and after. The constants are those of
/// the default model on tiles of 1 mm, and are scaled as the band's rule scales them.
class Margins {
 public:
  Margins(const Job& job, const Point& speed)
      : problem_(job.problem), band_(model::band_of(problem_)) {
    constexpr double usual_foot = 1.1;
    const double foot = job.provenance.appraisal.front_foot;
    const double wider = foot > 0 ? foot / usual_foot : 1;
    const double tile = band::tile_side * std::ranges::max(problem_.grid.spacing);
    const double across_tile = std::max(tile - 1, 0.0) / std::ranges::min(speed);
    const std::optional<double> tolerance = job.fit.trial_tolerance(problem_.tolerance);
    const bool takes_trials = job.kind == JobKind::fit && !problem_.signals && tolerance;
    const double of_trials =
        takes_trials ? model::width_for_trials(problem_, *tolerance).margin : 0;
    lead_ = (takes_trials ? 33 * of_trials : 37) * wider + across_tile;
    lag_ = (takes_trials ? 19 * of_trials : 32) * std::sqrt(wider);
    has_fixed_wait_ = !takes_trials;
    slack_ = across_tile;
    if (band_ && band_->peak) {
      const int periods = band::period_of(problem_.steps) + 1;
      plateau_ = model::plateau_of(problem_, *band_->peak, periods).damping;
      horizon_ = model::horizon_of(problem_).value_or(INFINITY);
    }
  }

  double lead() const { return lead_; }

  /// A plateau damps less as it ages. If it ends within the run and the horizon, the tile never
  /// freezes.
  double lag(double arrival) const {
    if (problem_.signals) return INFINITY;
    if (!band_) return lag_;
    if (band_->least_speed) return std::max(lag_, band_->wait) + slack_;
    const double period = band::period_steps * problem_.dt;
    const double age = std::clamp(problem_.steps * problem_.dt - arrival, 0.0, horizon_) / period;
    if (!(age < static_cast<double>(plateau_.size()))) return INFINITY;
    const double damping = plateau_[static_cast<std::size_t>(age)];
    if (damping <= 0) return INFINITY;
    if (has_fixed_wait_) return lag_ + slack_;
    constexpr double usual_age = 50;
    const auto usual = std::min(static_cast<std::size_t>(usual_age / period), plateau_.size() - 1);
    return lag_ * std::sqrt(std::max(plateau_[usual] / damping, 1.0)) + slack_;
  }

 private:
  const model::Problem& problem_;
  std::optional<model::CellBand> band_;
  Values plateau_;
  double horizon_ = INFINITY;
  double lead_;
  double lag_;
  bool has_fixed_wait_;  ///< The usual band's wait does not grow with the plateau's age.
  double slack_;
};

/// A front from a point is slow while it is still curved. The delay is that of the built-in tissue.
double arrival(const model::Stimulus& stimulus, double dt, const Rays& rays, const Point& at) {
  const bool sphere = stimulus.shape == model::Stimulus::Shape::sphere;
  Point nearest = stimulus.center;
  for (int axis = 0; axis < 3 && !sphere; ++axis)
    nearest[axis] = std::min(std::max(at[axis], stimulus.lo[axis]), stimulus.hi[axis]);
  const double head_start = sphere ? stimulus.radius / std::ranges::max(rays.typical_speed()) : 0;
  const double travel = std::max(rays.travel(nearest, at) - head_start, 0.0);
  return stimulus.first_step * dt + 1 + travel + (sphere ? 2.15 * std::log1p(travel / 4) : 0);
}

/// The share of `box` that is awake in each phase, from `side` cubed samples.
std::vector<double> shares_of(const model::Problem& problem, const model::Beat& beat,
                              const Rays& rays, const Margins& margins, const Box& box, int side,
                              int phases) {
  const double length = problem.steps * problem.dt / phases;
  std::vector<double> shares(phases);
  Box{{}, {side, side, side}}.for_each([&](Index cell) {
    for (int axis = 0; axis < 3; ++axis) {
      cell[axis] = box.lo[axis] + box.extent(axis) * (2 * cell[axis] + 1) / (2 * side);
    }
    double time = INFINITY;
    for (const model::Stimulus& stimulus : beat.stimuli) {
      time = std::min(time, arrival(stimulus, problem.dt, rays, problem.grid.position(cell)));
    }
    const double wakes = time - margins.lead();
    const double freezes = time + margins.lag(time);
    for (int phase = 0; phase < phases; ++phase) {
      const double overlap =
          std::min(freezes, (phase + 1) * length) - std::max(wakes, phase * length);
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
  if (!problem.sleeps) return {};
  const Rays rays(job);
  const Point& speed = rays.typical_speed();
  if (!std::ranges::all_of(speed, [](double v) { return v > 0; })) return {};
  double looks = 1;
  for (const model::Beat& beat : problem.beats) {
    const auto region = model::Stimulus::Shape::region;
    if (std::ranges::count(beat.stimuli, region, &model::Stimulus::shape) > 0) return {};
    looks += static_cast<double>(rays.looks() * beat.stimuli.size() * problem.blocks.size());
  }
  const int phases = phases_of(problem);
  const int side = std::min(static_cast<int>(std::cbrt(most_looks / looks)), 4);
  if (phases == 0 || side == 0) return {};
  const std::size_t samples = problem.blocks.size() * problem.beats.size();
  const std::size_t cost = 30 * static_cast<std::size_t>(looks) + 60 * samples;
  count_work(std::chrono::nanoseconds(cost * side * side * side));
  const Margins margins(job, speed);
  Awake awake{phases};
  for (const model::BlockInfo& block : problem.blocks) {
    const Box box = problem.partition().box(block.id);
    for (const model::Beat& beat : problem.beats) {
      for (const double share : shares_of(problem, beat, rays, margins, box, side, phases)) {
        awake.shares.push_back(static_cast<std::uint8_t>(std::lround(255 * share)));
      }
    }
  }
  return awake;
}

}  // namespace adhex
