#include "fit/coarse_grid.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/error.hpp"
#include "model/cell_model.hpp"
#include "model/equation.hpp"
#include "model/tissue.hpp"

namespace adhex::fit {
namespace {

// The figures behind these limits are in journal/coarse-fits.md.

/// Of the diffusivity over the squared spacing, as a share of the membrane's fastest rate.
constexpr double least_coupling = 0.048;
/// With fewer, a gradient's time goes to its stages and not to its cells.
constexpr double fewest_cells = 8000;
constexpr int fewest_layers = 3;
/// Of a fine gradient's cell-steps.
constexpr double most_cost = 0.16;
/// Fronts are slower on the coarse grid, so it runs for longer.
constexpr double longer = 1.2;
constexpr double stable_share = 0.88;
/// A block may be this much wider than the mean, for the sake of sleeping tiles.
constexpr double most_uneven = 1.34;

int parts(int cells, int stride) { return (cells + stride - 1) / stride; }

double reaction_rate(const model::Problem& problem) {
  Values values;
  for (const auto& parameter : std::span(problem.parameters).subspan(model::first_cell_parameter))
    values.push_back(parameter.uniform.value());
  return equation_of(problem).scalar_cell()->stiffness(values.data());
}

/// An axis that the blocks do not cut keeps some layers, and is no coarser than the finest.
Index strides_of(const model::Problem& problem, int stride) {
  const Grid& grid = problem.grid;
  double finest = INFINITY;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) finest = std::min(finest, grid.spacing[axis]);
  }
  Index strides{stride, stride, stride};
  for (int axis = 0; axis < 3; ++axis) {
    int& along = strides[axis];
    while (along > 1 && problem.block_counts[axis] == 1 &&
           (parts(grid.shape[axis], along) < fewest_layers ||
            along * grid.spacing[axis] > 1.5 * stride * finest)) {
      along /= 2;
    }
  }
  return strides;
}

struct Widths {
  int least = std::numeric_limits<int>::max();  ///< In cells, along the axes that are cut.
  double unevenness = 1;
};

Widths widths_of(const Partition& partition) {
  Widths widths;
  for (int axis = 0; axis < 3; ++axis) {
    const int count = partition.counts[axis];
    for (Index place{}; count > 1 && place[axis] < count; ++place[axis]) {
      const int width = partition.box_at(place).extent(axis);
      widths.least = std::min(widths.least, width);
      widths.unevenness =
          std::max(widths.unevenness, 1.0 * width * count / partition.grid.shape[axis]);
    }
  }
  return widths;
}

bool is_cut_on(const model::Problem& problem, int granule) {
  return problem.block_counts == Index{1, 1, 1} || problem.partition().granule % granule == 0;
}

bool coarse_tiles_sleep(const model::Problem& problem, const Index& stride) {
  return problem.sleeps && is_cut_on(problem, band::tile_side * std::ranges::max(stride));
}

/// It keeps its charge, and covers a cell at least.
model::Stimulus coarsened(model::Stimulus stimulus, const Grid& grid, double step_ratio) {
  const auto step = [&](int fine) { return static_cast<int>(std::lround(fine * step_ratio)); };
  const double length = (stimulus.end_step - stimulus.first_step) * step_ratio;
  stimulus.first_step = step(stimulus.first_step);
  stimulus.end_step = std::max(step(stimulus.end_step), stimulus.first_step + 1);
  stimulus.amplitude *= length / (stimulus.end_step - stimulus.first_step);
  double squared = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double half = grid.thin(axis) ? 0 : grid.spacing[axis] / 2;
    stimulus.lo[axis] -= half;
    stimulus.hi[axis] += half;
    squared += half * half;
  }
  stimulus.radius = std::max(stimulus.radius, std::sqrt(squared));
  return stimulus;
}

model::Beat coarsened(const model::Beat& beat, const Grid& grid, double step_ratio) {
  model::Beat coarse{
      .observation = model::Observation::map, .weighted = true, .fit_offset = beat.fit_offset};
  for (const model::Stimulus& stimulus : beat.stimuli)
    coarse.stimuli.push_back(coarsened(stimulus, grid, step_ratio));
  return coarse;
}

Grid coarsened(Grid grid, const Index& stride) {
  for (int axis = 0; axis < 3; ++axis) {
    grid.shape[axis] = parts(grid.shape[axis], stride[axis]);
    grid.origin[axis] += (stride[axis] - 1) * grid.spacing[axis] / 2;
    grid.spacing[axis] *= stride[axis];
  }
  return grid;
}

std::vector<model::BlockInfo> coarse_blocks(const model::Problem& fine, const Partition& coarse) {
  std::uint64_t cells = 0;
  for (const model::BlockInfo& block : fine.blocks) cells += block.cells;
  std::vector<model::BlockInfo> blocks;
  for (const model::BlockInfo& block : fine.blocks)
    blocks.push_back({block.id, cells == fine.grid.box().size() ? coarse.box(block.id).size() : 0});
  return blocks;
}

}  // namespace

bool may_coarsen(const model::Problem& problem, const Settings& settings) {
  if (equation_of(problem).scalar_cell() == nullptr) return false;
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid.periodic[axis] && !problem.grid.thin(axis)) return false;
  }
  const auto is_conductivity = [](const Unknown& unknown) {
    return unknown.is_factor() || unknown.name == "sigma_l" || unknown.name == "sigma_t";
  };
  return std::ranges::all_of(settings.unknowns, is_conductivity) &&
         std::ranges::all_of(std::span(problem.parameters).subspan(model::threshold_parameter),
                             [](const model::Parameter& own) { return own.uniform.has_value(); });
}

bool suits_coarse_grid(const model::Problem& problem, const Settings& settings) {
  const auto has_times_alone = [](const model::Beat& beat) {
    return !beat.traced() && (beat.observation == model::Observation::map ||
                              beat.observation == model::Observation::electrodes);
  };
  return settings.automatic && settings.regions == 0 &&
         std::cmp_equal(settings.timed_beats, problem.beats.size()) &&
         std::ranges::all_of(problem.beats, has_times_alone);
}

int resolving_stride(const model::Problem& problem, double diffusivity, double cells) {
  const double widest = std::sqrt(diffusivity / (least_coupling * reaction_rate(problem)));
  for (int stride = widest_stride; stride > 1; stride /= 2) {
    const Index strides = strides_of(problem, stride);
    bool resolves = cells >= fewest_cells * static_cast<double>(Box{{}, strides}.size());
    for (int axis = 0; axis < 3; ++axis) {
      if (strides[axis] > 1 && strides[axis] * problem.grid.spacing[axis] > widest)
        resolves = false;
    }
    if (resolves) return stride;
  }
  return 1;
}

bool cut_for_stride(model::Problem& problem, int stride) {
  const auto widths = [&](int granule) {
    return widths_of({problem.grid, problem.block_counts, granule});
  };
  const int on_tiles = stride * band::tile_side;
  if (problem.sleeps && widths(on_tiles).least >= on_tiles &&
      widths(on_tiles).unevenness <= most_uneven) {
    problem.granule = on_tiles;
    return true;
  }
  const int granule = problem.sleeps ? band::tile_side : stride;
  if (widths(granule).least < 2 * stride) return false;
  problem.granule = granule;
  return true;
}

// The job's own step is stable at the fit's bounds, which limits the rate of diffusion there.
Coarsening coarsening_of(const model::Problem& problem, int stride) {
  const Index strides = strides_of(problem, stride);
  int least = stride;
  double spacing = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid.thin(axis)) continue;
    least = std::min(least, strides[axis]);
    spacing = std::max(spacing, strides[axis] * problem.grid.spacing[axis]);
  }
  const double reaction = reaction_rate(problem);
  const double diffusion = (2 / problem.dt - reaction) / (least * least);
  const double dt = std::min(stable_share * 2 / (diffusion + reaction),
                             2 * equation_of(problem).info().longest_step);
  const unsigned thickness = widths_of(problem.partition()).least / stride;
  const int round_steps = static_cast<int>(std::bit_floor(std::max(thickness / 4, 1U)));
  return {strides, std::max(dt, problem.dt), std::min(round_steps, problem.round_steps), spacing};
}

bool pays(const model::Problem& problem, const Coarsening& coarsening) {
  constexpr double for_sleepers = 3;
  const bool more_awake = problem.sleeps && !coarse_tiles_sleep(problem, coarsening.stride);
  const auto cells = static_cast<double>(Box{{}, coarsening.stride}.size());
  return (more_awake ? for_sleepers : 1) * longer * problem.dt / coarsening.dt / cells <= most_cost;
}

void validate(const model::Problem& problem, const Coarsening& coarsening) {
  const int stride = std::ranges::max(coarsening.stride);
  const int steps = coarsening.round_steps;
  const bool sound =
      stride > 0 && stride <= widest_stride && std::has_single_bit(0U + stride) &&
      coarsening.stride == strides_of(problem, stride) && is_cut_on(problem, stride) &&
      widths_of(problem.partition()).least >= 2 * stride && coarsening.dt >= problem.dt &&
      std::isfinite(coarsening.dt) && steps >= 1 && steps <= problem.round_steps &&
      (!problem.sleeps || band::period_steps % steps == 0);
  if (!sound) bad_input("the fit's coarse grid does not suit the job's blocks and steps");
}

model::Problem coarsened(const model::Problem& problem, const Coarsening& coarsening) {
  const double step_ratio = problem.dt / coarsening.dt;
  model::Problem coarse{
      .grid = coarsened(problem.grid, coarsening.stride),
      .block_counts = problem.block_counts,
      .round_steps = coarsening.round_steps,
      .dt = coarsening.dt,
      .steps = static_cast<int>(std::ceil(longer * problem.steps * step_ratio)),
      .model = problem.model,
      .model_version = problem.model_version,
      .parameters = problem.parameters,
      .sleeps = coarse_tiles_sleep(problem, coarsening.stride),
      .granule = std::max(problem.partition().granule / std::ranges::max(coarsening.stride), 1)};
  for (const model::Beat& beat : problem.beats)
    coarse.beats.push_back(coarsened(beat, coarse.grid, step_ratio));
  coarse.blocks = coarse_blocks(problem, coarse.partition());
  return coarse;
}

}  // namespace adhex::fit
