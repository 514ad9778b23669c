#include "model/band/bound.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/codec.hpp"
#include "model/band/premises.hpp"
#include "model/sources.hpp"

namespace adhex::model {
namespace {

constexpr double promised = 1e-12;
/// ms. Below this residual, the bound against a dense run widens in proportion.
constexpr double least_residual = 0.1;
constexpr double last_bit = 0x1p-53;

// The margins over a typical error. They were measured: see journal/dense-reruns.md.
constexpr double margin_of_sum = 4.5;   ///< On the sum of a gradient's magnitudes.
constexpr double margin_of_peak = 2.5;  ///< On its largest entry.
constexpr double margin_of_point = 4;
constexpr double margin_of_loss = 8;
constexpr double bits_of_a_slope = 4;  ///< By which a time's slopes are off, if all err alike.
constexpr double bits_of_a_seed = 96;  ///< And if each errs at random.
constexpr double margin_of_gaps = 16;  ///< On error_of_hidden_paths(), if all cells count alike.
constexpr double margin_of_scars = 8;  ///< The same, for each unit of their contrast.

double squared(double x) { return x * x; }

/// ms. Every cell model's wait is about 27 of them.
double upstroke(const Problem& problem) {
  return std::max(band_of(problem).value().wait / 27, problem.dt);
}

/// The front's typical lead, in ms. Each step of its upstroke changes a cell's delay by a last bit.
double walk(const Problem& problem, double squared_delays) {
  return last_bit * std::sqrt(upstroke(problem) / problem.dt * squared_delays);
}

/// What the weighted mean of the times gains from their own last bits. Those of eight points may
/// all flip, but of many points under a quarter do.
double flips(const Passage& passage) {
  const double flipped = std::clamp(8 * passage.squared_weights, 0.25, 1.0);
  return last_bit * passage.latest *
         std::sqrt(flipped * passage.squared_weights + passage.twin_weights);
}

/// The cells that a time depends on after `travel` ms. A front evens out its leads only as far as
/// the voltage diffuses sideways, so a wider one averages over no more cells than these.
double cells_behind(const Problem& problem, const Gauges& gauges, double travel) {
  const auto& mean = gauges.means;
  const double diffusivity =
      std::sqrt(mean.at("sigma_l") * mean.at("sigma_t")) / (mean.at("chi") * mean.at("cm"));
  const double width = std::sqrt(std::numbers::pi * diffusivity * travel);
  double cells = 0.28 * std::sqrt(travel / upstroke(problem));  // The path's length, in widths.
  for (int axis = 0; axis < 3; ++axis) {
    cells *= std::clamp<double>(width / problem.grid.spacing[axis], 1, problem.grid.shape[axis]);
  }
  return std::max(cells, 1.0);
}

/// The part of a front's delays that this array stands for. The fronts' directions decide that, and
/// hardly the residual, so the gradient shows it.
double part_of_delays(const Gauges& gauges, const std::string& array) {
  constexpr double least = 1.0 / 6;
  const auto& all = gauges.gradients;
  if (!all.contains("sigma_l") || !all.contains("sigma_t") || array == sources_name) return 1;
  const double whole = all.at("sigma_l").weighed_sum + all.at("sigma_t").weighed_sum;
  return whole > 0 ? std::clamp(all.at(array).weighed_sum / whole, least, 1.0) : 1;
}

/// The relative error that the beat's times give to an array, through its residuals.
double error_of_times(const Problem& problem, const Gauges& gauges, const Passage& passage,
                      const std::string& array) {
  const GradientSize& size = gauges.gradients.at(array);
  // The bins miss a narrow passage while the front is wide elsewhere. The gradient peaks there.
  const double bunched =
      array == sources_name ? 0 : squared(passage.delays / size.sum) * size.squares;
  const double wide = squared(passage.delays) / cells_behind(problem, gauges, passage.delays);
  const double squares = std::max({passage.squared_delays, bunched, wide});
  const double lead =
      std::hypot(part_of_delays(gauges, array) * walk(problem, squares), flips(passage));
  return lead * std::max(margin_of_sum * passage.delays / size.weighed_sum,
                         margin_of_peak * passage.largest_delay / size.weighed_peak);
}

/// The same, if the gradient peaks in a scar. A front may nearly fail there, so that one cell's
/// delay is longer than the whole map, and a single point's error decides.
double error_in_a_scar(const Problem& problem, const Gauges& gauges, const Passage& passage,
                       const std::string& array) {
  constexpr double longest_delay = 4;  // In latest times.
  const GradientSize& size = gauges.gradients.at(array);
  if (passage.residual == 0 || !gauges.means.contains(array)) return 0;
  // The quotient is at most the largest entry, so the parameter is under half its mean there.
  const bool peaks_in_a_scar =
      gauges.means.at(array) * size.squares / size.sum > 2 * size.weighed_peak;
  if (!peaks_in_a_scar) return 0;
  return margin_of_point * walk(problem, squared(longest_delay * passage.latest)) /
         passage.residual;
}

std::uint64_t tissue_cells(const Problem& problem) {
  std::uint64_t cells = 0;
  for (const BlockInfo& block : problem.blocks) cells += block.cells;
  return cells;
}

bool has_gaps(const Problem& problem) { return tissue_cells(problem) < problem.grid.box().size(); }

/// It is wider for uneven weights, since all of them may lie beyond one gap.
double margin_for_gaps(const Problem& problem, const Passage& passage) {
  const double unevenness = passage.squared_weights * static_cast<double>(tissue_cells(problem));
  return margin_of_gaps * std::clamp(unevenness, 1.0, 3.0);
}

/// By how much the slowest cell's diffusivity may be under the mean. Beside a field's mean, the
/// gauges have its least and its largest value.
double contrast_of(const Gauges& gauges) {
  const auto over_mean = [&](const std::string& extreme, const std::string& name) {
    const auto found = gauges.means.find(extreme + " " + name);
    return found == gauges.means.end() ? 1 : found->second / gauges.means.at(name);
  };
  return over_mean("largest", "chi") * over_mean("largest", "cm") /
         std::min(over_mean("least", "sigma_l"), over_mean("least", "sigma_t"));
}

/// Whether the cells are so much wider than an upstroke that the front waits at each one.
bool crawls(const Problem& problem, const Gauges& gauges) {
  constexpr double most_widths = 3;
  const auto& mean = gauges.means;
  const double diffusivity =
      std::min(mean.at("sigma_l"), mean.at("sigma_t")) / (mean.at("chi") * mean.at("cm"));
  const double widest = most_widths * std::sqrt(diffusivity * upstroke(problem));
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid.shape[axis] > 1 && problem.grid.spacing[axis] > widest) return true;
  }
  return false;
}

/// The margin on error_of_hidden_paths(). It is 0 for tissue that has none.
double margin_for_tissue(const Problem& problem, const Gauges& gauges, const Passage& passage) {
  constexpr double least_scar = 3;
  constexpr double blocking_scar = 40;  // A front that nearly fails errs most.
  const double contrast = contrast_of(gauges);
  if (contrast <= least_scar && !has_gaps(problem) && !crawls(problem, gauges)) return 0;
  return std::max(margin_for_gaps(problem, passage),
                  margin_of_scars * std::min(contrast, blocking_scar));
}

/// A front may squeeze through a gap or crawl in a scar while it is wide elsewhere. The bins do not
/// show that, and nor does the gradient if the residuals beyond it cancel. In such tissue every
/// time is taken to be off by its last bit, all in one direction. This is that error's weighed sum.
double error_of_hidden_paths(const Passage& passage) {
  return last_bit * squared(passage.latest) / 2;
}

/// The weighed peak of that error, if all the weight lies beyond a strand two cells wide at whose
/// mouth the front nearly fails. Unlike the sum, it is not hidden by a wider front elsewhere.
double peak_of_hidden_paths(const Problem& problem, const Gauges& gauges, const Passage& passage) {
  constexpr double margin = 100;
  constexpr double blocking_scar = 64;
  if (margin_for_tissue(problem, gauges, passage) == 0) return 0;
  const auto& mean = gauges.means;
  const double diffusivity =
      std::sqrt(mean.at("sigma_l") * mean.at("sigma_t")) / (mean.at("chi") * mean.at("cm"));
  const double delay =
      std::ranges::max(problem.grid.spacing) * std::sqrt(upstroke(problem) / diffusivity);
  const double lead = std::hypot(walk(problem, passage.delays * delay), flips(passage));
  return margin * std::min(contrast_of(gauges), blocking_scar) * lead * delay / 2;
}

/// What the slopes of the beat's times add to the error's weighed sum. Each is off at random, so
/// their error is the gradient of a noise. A time's slope by the conductivities' scale is half that
/// time. Errors in that show where several beats cancel, or the cotangents of twins.
double error_of_slopes(const Problem& problem, const Gauges& gauges, const SleepingBeat& beat,
                       const std::string& array) {
  const Passage& passage = beat.passage;
  const double terms = beat.cotangent_times + passage.residual * passage.delays;
  const double largest =
      beat.largest_term + passage.residual * passage.squared_weights * passage.latest;
  if (largest == 0) return 0;
  // Paths that do not overlap add their errors, and each has a term at least.
  const double path = cells_behind(problem, gauges, std::max(beat.latest / 2, passage.delays));
  const double paths =
      std::min(1 + (gauges.cells - beat.unactivated) / path, std::max(terms / largest, 1.0));
  const double noise = largest * std::sqrt(terms / largest);  // No less than the terms' 2-norm.
  const double alike =
      problem.beats.size() > 1 ? terms : part_of_delays(gauges, array) * beat.cotangent_times;
  return last_bit * (bits_of_a_seed * noise * std::sqrt(paths) + bits_of_a_slope * alike / 2);
}

/// The relative error of a loss that sums cotangents times the times. Its terms may cancel while
/// the gradient's do not.
double error_of_summed_times(const Gauges& gauges) {
  double noise = 0;  // No less than the terms' 2-norm.
  for (const SleepingBeat& beat : gauges.beats)
    noise += std::sqrt(beat.largest_term) * std::sqrt(beat.cotangent_times);
  return noise > 0 ? margin_of_loss * last_bit * noise / std::abs(gauges.loss) : 0;
}

/// For each beat, how many are paced as it is. They have the same errors, while those of others are
/// independent. Any two regions count as the same.
Values beats_paced_alike(const Problem& problem) {
  std::vector<std::string> paces;
  for (const Beat& beat : problem.beats) {
    std::vector<Stimulus> stimuli = beat.stimuli;
    for (Stimulus& stimulus : stimuli) stimulus.region.clear();
    paces.emplace_back(encode(stimuli).view());
  }
  Values counts;
  for (const std::string& pace : paces)
    counts.push_back(static_cast<double>(std::ranges::count(paces, pace)));
  return counts;
}

}  // namespace

void GradientSize::add(double entry, double parameter) {
  sum += std::abs(entry);
  squares += squared(entry);
  weighed_sum += std::abs(entry * parameter);
  weighed_peak = std::max(weighed_peak, std::abs(entry * parameter));
}

double dense_bound(const Problem& problem, double loss) {
  if (std::ranges::count(problem.beats, Observation::cotangent, &Beat::observation) > 0) {
    return promised;
  }
  const double residual = std::sqrt(2 * loss / static_cast<double>(problem.beats.size()));
  return std::clamp(promised * least_residual / residual, promised, 1.0);
}

bool has_passage(const Beat& beat) {
  return beat.of_times() != Observation::none && beat.of_times() != Observation::cotangent;
}

bool is_too_near_a_fit(const Problem& problem, const Passage& passage, double residual) {
  // A dense run at once costs less than a sleeping one first if that fails over half the time.
  constexpr double likely_over = 1.5;
  if (!(residual > 0) || passage.delays == 0) return false;
  const double allowed = promised * std::max(least_residual / residual, 1.0);
  const double lead = std::hypot(walk(problem, passage.squared_delays), flips(passage));
  if (margin_of_loss * lead > allowed * residual) return true;
  const double of_noise =
      1.5 * passage.residual * std::sqrt(passage.squared_weights) * passage.delays;
  const double expected = std::max(of_noise, passage.pull / 2);
  const double hidden =
      has_gaps(problem) ? margin_for_gaps(problem, passage) * error_of_hidden_paths(passage) : 0;
  const double error = std::max(margin_of_sum * lead * passage.delays, hidden);
  return expected > 0 && error > likely_over * allowed * expected;
}

double share_of_bound(const Problem& problem, const Gauges& gauges) {
  const Values alike = beats_paced_alike(problem);
  double worst = error_of_summed_times(gauges);
  for (const auto& [array, size] : gauges.gradients) {
    if (size.weighed_sum == 0) continue;
    double squares = 0;
    double point = 0;
    double hidden = 0;
    double slopes = 0;
    for (const SleepingBeat& beat : gauges.beats) {
      squares += alike[beat.number] * squared(error_of_times(problem, gauges, beat.passage, array));
      point = std::max(point, error_in_a_scar(problem, gauges, beat.passage, array));
      hidden += margin_for_tissue(problem, gauges, beat.passage) *
                error_of_hidden_paths(beat.passage) / size.weighed_sum;
      point =
          std::max(point, peak_of_hidden_paths(problem, gauges, beat.passage) / size.weighed_peak);
      slopes += error_of_slopes(problem, gauges, beat, array) / size.weighed_sum;
    }
    const double error = std::max({std::sqrt(squares), point, hidden}) + slopes;
    worst = std::isnan(error) ? INFINITY : std::max(worst, error);
  }
  return worst / dense_bound(problem, gauges.loss);
}

}  // namespace adhex::model
