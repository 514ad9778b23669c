// Recorded times that are not those of the first front on the simulation's clock.
#include <cmath>

#include "model/sources.hpp"
#include "setup/doubts/pacing.hpp"

namespace adhex::setup {
namespace {

/// ms. The clock is in doubt from this error on, or from three upstrokes if that is more.
constexpr double least_clock_error = 4;

/// Whether `later` paces tissue that `earlier` has activated, and that has recovered.
bool activates_again(const Site& earlier, const Site& later, double action_potential,
                     const Pacing& pacing) {
  const auto is_shared = [&](std::size_t island) { return earlier.islands.contains(island); };
  if (!later.islands.empty() && std::ranges::none_of(later.islands, is_shared)) return false;
  const double travel =
      earlier.distance(later.cells.front(), pacing.problem.grid) / pacing.tissue.slowest();
  return later.start - earlier.start > travel + action_potential;
}

/// Whether the recorded wave may be that of `later`, on a clock of its own. One that could as well
/// spread from earlier sites may be, unless receivers are what `later` is there for.
bool may_spread_from(const Site& later, const Pacing& pacing) {
  constexpr double margin = 0.15;
  std::vector<Site> earlier = pacing.sites;
  std::erase_if(earlier, [&](const Site& site) { return site.start >= later.start; });
  const Grid& grid = pacing.problem.grid;
  const double own = agreement({later}, pacing.arrivals, grid);
  const double others = agreement(earlier, pacing.arrivals, grid);
  if (!pacing.beat.has_waveforms()) return own > others - margin;
  return pacing.arrivals.size() >= 8 && own > std::max(0.7, others + margin);
}

/// The name of a recording that may be of the wave of `later`, or nothing. Activation times say
/// best which wave was recorded, and durations not at all.
std::string recorded_from(const Site& later, const Pacing& pacing) {
  const model::Beat& beat = pacing.beat;
  const auto all_come_before = [&](const Spread& times) {
    return !beat.fit_offset && times.most - beat.offset < later.start;
  };
  if (!pacing.arrivals.empty()) {
    const auto is_late = [&](const Arrival& at) { return pacing.simulated(at) >= later.start; };
    const bool early = !beat.fit_offset && share_of(pacing.arrivals, is_late) < 0.01;
    return early && !may_spread_from(later, pacing) ? "" : pacing.cutter.observed_name();
  }
  // One value for all cells is a target, and no recording.
  if (const Spread times = pacing.cutter.times(); times.least < times.most)
    return all_come_before(times) ? "" : pacing.cutter.observed_name();
  if (!beat.has_recorded_repolarisation()) return {};
  const RepolarisationCutter& late = pacing.cutter.repolarisation().value();
  const Spread times = late.times().fitted();
  const bool early = beat.shifts_repolarisation() && all_come_before(times);
  return early || times.least == times.most ? "" : late.name();
}

/// The recorded times that say most of the clock: those nearest to the sites, with no detour.
std::vector<Arrival> nearest_arrivals(const Pacing& pacing) {
  if (pacing.at_sites.size() >= 3) return pacing.at_sites;
  std::vector<Arrival> near = pacing.arrivals;
  std::ranges::stable_sort(near, {}, &Arrival::distance);
  const std::size_t wanted = std::max<std::size_t>(5, near.size() / 100);
  near = pacing.in_sight(near, 512);
  near.resize(std::min(near.size(), wanted));
  return near;
}

/// ms by which the recordings are late, even if the way to them is twice as slow as the rest.
double least_delay(const Pacing& pacing, const std::vector<Arrival>& near) {
  const double speed =
      pacing.tissue.slowest() * std::min(pacing.apparent_speed(pacing.arrivals).value_or(1), 1.0);
  return quantile(values_of(near,
                            [&](const Arrival& at) {
                              return pacing.simulated(at) - pacing.sites[at.site].end -
                                     2 * at.distance / speed;
                            }),
                  0.25);
}

/// mm that an entering front has behind it at its start, which is when it reaches the grid.
double head_start(const model::Stimulus& source, const Grid& grid) {
  if (!model::enters(source)) return 0;
  const model::Smooth& window = source.smooth.value();
  Point entry;
  for (int axis = 0; axis < 3; ++axis)
    entry[axis] = std::clamp(source.center[axis], window.lo[axis], window.hi[axis]);
  return distance_between(source.center, entry, grid);
}

/// ms by which they are early, even if the way is twice as quick.
double least_advance(const Pacing& pacing, const std::vector<Arrival>& near) {
  const double speed =
      std::max(pacing.tissue.quickest(),
               pacing.tissue.slowest() * pacing.apparent_speed(pacing.arrivals).value_or(1));
  return median(values_of(near, [&](const Arrival& at) {
    double earliest = INFINITY;
    for (const Site& site : pacing.sites) {
      const Grid& grid = pacing.problem.grid;
      const double way = site.distance(at.position, grid) - head_start(site.stimulus, grid);
      const double travel = std::max(way, 0.0) / (2 * speed);
      earliest = std::min(earliest, site.start + travel);
    }
    return earliest - pacing.simulated(at);
  }));
}

}  // namespace

std::optional<Doubt> doubt_repeated_activation(const Pacing& pacing) {
  if (pacing.sites.size() < 2 || !pacing.tissue.conducts()) return std::nullopt;
  if (pacing.cutter.times().count == 0 && !pacing.beat.has_recorded_repolarisation())
    return std::nullopt;
  std::vector<Site> sites = pacing.sites;
  std::ranges::stable_sort(sites, {}, &Site::start);
  const double longest = sites.back().start - sites.front().start;
  const double excited = pacing.tissue.membrane().action_potential(pacing.problem.dt, longest);
  for (const Site& later : sites) {
    const auto first = std::ranges::find_if(
        sites, [&](const Site& site) { return activates_again(site, later, excited, pacing); });
    if (first == sites.end()) continue;
    const std::string recording = recorded_from(later, pacing);
    if (recording.empty()) continue;
    return Doubt{
        "repeated-activation",
        fmt::format("{} comes {:.4g} ms after {}, so cells activate more than once, but the times "
                    "in {} are compared with each cell's first activation",
                    later.key, later.start - first->start, first->key, recording),
        "Give the recorded wave a [[beat]] with only its own stimuli, and the state that the "
        "earlier ones leave as its initial_from; or fit traces"};
  }
  return std::nullopt;
}

std::optional<Doubt> doubt_clock(const Pacing& pacing) {
  const bool is_fitted = pacing.beat.fit_offset || pacing.spec.offset_taken;
  if (pacing.arrivals.empty() || is_fitted) return std::nullopt;
  const std::vector<Arrival> near = nearest_arrivals(pacing);
  if (near.empty()) return std::nullopt;
  const double delay = least_delay(pacing, near);
  const double advance = least_advance(pacing, near);
  const bool late = delay > std::max(least_clock_error, 3 * pacing.tissue.upstroke());
  if (!late && advance < least_clock_error / 2) return std::nullopt;
  return Doubt{"clock",
               fmt::format("{}: with an offset of {:g} ms, the times nearest to the stimuli are at "
                           "least {:.3g} ms too {}, so the recording's clock seems to be off",
                           pacing.cutter.observed_name(), pacing.beat.offset,
                           late ? delay : advance, late ? "late" : "early"),
               fmt::format(R"(Set {}.offset to "fit", or to the recording's time at the run's )"
                           "start; and check the stimuli's places",
                           pacing.spec.key)};
}

std::optional<Doubt> doubt_short_run(const Pacing& pacing) {
  if (pacing.arrivals.size() < 8 || !pacing.beat.fit_offset) return std::nullopt;
  const double span = robust_span(values_of(pacing.arrivals, &Arrival::time));
  const double duration = pacing.problem.dt * pacing.problem.steps;
  if (span <= 2 * duration) return std::nullopt;
  return Doubt{"unreached-tissue",
               fmt::format("{}: four fifths of the times span {:.3g} ms, but the run lasts only "
                           "{:.3g}, so no offset brings them into it",
                           pacing.cutter.observed_name(), span, duration),
               "Lengthen the run, and check that the times are in ms"};
}

}  // namespace adhex::setup
