// Recordings that no front would reach, or not where they were made.
#include "model/tissue.hpp"
#include "setup/doubts/pacing.hpp"

namespace adhex::setup {
namespace {

constexpr double most_cut_off_share = 0.002;

/// The stimulus's amplitude, and those of the others that may help it.
double amplitude_with_help(const model::Stimulus& stimulus, const Pacing& pacing) {
  const Grid& grid = pacing.problem.grid;
  const auto extent = [&](const model::Stimulus& one) {
    return one.shape == model::Stimulus::Shape::region ? grid.box() : one.bounds(grid, grid.box());
  };
  double amplitude = std::min(stimulus.amplitude, 0.0);
  for (const model::Stimulus& other : pacing.beat.stimuli) {
    const bool helps = other.amplitude > 0 && other.first_step <= stimulus.end_step &&
                       stimulus.first_step <= other.end_step &&
                       (&other == &stimulus || !extent(other).intersect(extent(stimulus)).empty());
    if (helps) amplitude += other.amplitude;
  }
  return amplitude;
}

}  // namespace

std::optional<Doubt> doubt_weak_stimulus(const Pacing& pacing) {
  const model::Problem& problem = pacing.problem;
  const auto is_uniform = [](const model::Parameter& one) { return one.uniform.has_value(); };
  const auto of_cells = std::span(problem.parameters).subspan(model::threshold_parameter);
  if (pacing.beat.traced() || !std::ranges::all_of(of_cells, is_uniform)) return std::nullopt;
  const Membrane& membrane = pacing.tissue.membrane();
  const double threshold = *of_cells.front().uniform;
  for (std::size_t i = 0; i < pacing.beat.stimuli.size(); ++i) {
    const model::Stimulus& stimulus = pacing.beat.stimuli[i];
    const int steps = stimulus.end_step - stimulus.first_step;
    if (stimulus.amplitude == 0 || steps == 0 || stimulus.end_step == problem.steps ||
        membrane.is_excited(stimulus.amplitude, steps, problem.dt, threshold) ||
        membrane.is_excited(amplitude_with_help(stimulus, pacing), steps, problem.dt, threshold)) {
      continue;
    }
    const StimulusSpec& spec = pacing.spec.stimuli[i];
    return Doubt{
        "no-capture",
        fmt::format("{} never captures: an amplitude of {:g} for {:g} ms does not take "
                    "even a lone cell from its rest at {:g} to the threshold of {:g}",
                    spec.key, spec.stimulus.amplitude, spec.duration, membrane.rest(), threshold),
        fmt::format("The amplitude is added to the voltage's rate: try {:.2g} for 2 ms",
                    threshold - membrane.rest())};
  }
  return std::nullopt;
}

std::optional<Doubt> doubt_cut_off_tissue(const Pacing& pacing) {
  std::set<std::size_t> paced;
  for (const Site& site : pacing.sites) paced.insert(site.islands.begin(), site.islands.end());
  const auto is_cut_off = [&](const Arrival& at) {
    return !paced.contains(*island_of_corner(pacing.anatomy->elements, at.cell));
  };
  if (pacing.arrivals.empty()) return std::nullopt;
  const double share = share_of(pacing.arrivals, is_cut_off);
  if (share <= most_cut_off_share) return std::nullopt;
  return Doubt{"unreached-tissue",
               fmt::format("{}: {:.3g}% of the times, as at {} mm, lie in tissue that is cut off "
                           "from every stimulus, where no front can reach",
                           pacing.cutter.observed_name(), 100 * share,
                           describe(std::ranges::find_if(pacing.arrivals, is_cut_off)->position)),
               "Connect it in the mask, pace it too, or write NaN for its times"};
}

std::optional<Doubt> doubt_moves(const Moves& moves, const Grid& grid, const std::string& name) {
  // A mask's surface is uncertain by a cell, and a catheter's place by a millimetre.
  const double near = std::max(1.0, std::ranges::max(grid.spacing));
  for (const auto& [far, most] : {std::pair{2 * near, 0.02}, {near, 0.5}}) {
    const auto is_far = [limit = far](double distance) { return distance > limit; };
    if (moves.distances.empty() || share_of(moves.distances, is_far) <= most) continue;
    return Doubt{
        "moved-electrodes",
        fmt::format("{}: {} of {} points lie more than {:g} mm outside the tissue, and "
                    "would be moved onto it by up to {:.3g} mm; the grid spans {}",
                    name, std::ranges::count_if(moves.distances, is_far), moves.distances.size(),
                    far, std::ranges::max(moves.distances), describe_extent(grid)),
        "Check grid.origin and their registration, or leave those points out"};
  }
  return std::nullopt;
}

}  // namespace adhex::setup
