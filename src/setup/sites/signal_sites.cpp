#include "setup/sites/signal_sites.hpp"

#include <fmt/ranges.h>

#include "model/sources.hpp"
#include "model/tissue.hpp"
#include "setup/cutters/distances.hpp"
#include "setup/doubts/sketch.hpp"
#include "setup/doubts/tissue.hpp"
#include "setup/sites/first_sources.hpp"
#include "setup/sites/site_search.hpp"

namespace adhex::setup {
namespace {

// The figures behind these are in journal/sites-from-an-ecg.md.

/// These two are in feet: the length over which the voltage decays ahead of a front.
constexpr double feet_of_blur = 2.1;
constexpr double feet_of_a_site = 2.8;
/// A front on the coarse heart's links is about right with this share of a plane front's speed.
constexpr double share_of_speed = 0.92;
/// The factor by which that may be off.
constexpr double error_of_speed = 1.08;
/// An upstroke is spread over so many of its time constants, or over so many ticks.
constexpr double spread_of_upstroke = 4;
constexpr double least_ticks_of_upstroke = 4;
/// Of the charge that a site needs to fire and to make up for what drains from it.
constexpr double safety_of_a_site = 3;
/// The share of the longest travel time by which the run begins before the first site.
constexpr double room_before_sites = 0.04;

/// At most so many of the recording's rows that are fitted, evenly spaced. Returns their numbers.
std::vector<int> keep_some_leads(model::Waves& recording) {
  const std::size_t columns = recording.columns;
  const auto row = [&](std::size_t lead) {
    return std::span(recording.recorded).subspan(lead * columns, columns);
  };
  std::vector<int> fitted;
  for (int lead = 0; lead * columns < recording.recorded.size(); ++lead) {
    if (std::ranges::any_of(row(lead), [](double value) { return std::isfinite(value); }))
      fitted.push_back(lead);
  }
  const std::size_t count = std::min(fitted.size(), CoarseHeart::most_leads);
  std::vector<int> kept;
  model::Waves some{.columns = columns, .interval = recording.interval};
  for (std::size_t i = 0; i < count; ++i) {
    const int lead = kept.emplace_back(fitted[i * fitted.size() / count]);
    std::ranges::copy(row(lead), std::back_inserter(some.recorded));
    if (!recording.is_chest.empty()) some.is_chest.push_back(recording.is_chest[lead]);
  }
  recording = std::move(some);
  return kept;
}

/// The mean over the tissue, and the most at a place where a site may lie.
std::pair<double, double> diffusivities_of(const CoarseHeart& heart) {
  double sum = 0;
  double mass = 0;
  for (const CoarseHeart::Node& node : heart.nodes) {
    sum += node.mass * (node.diffusivity[0] + node.diffusivity[1] + node.diffusivity[2]) / 3;
    mass += node.mass;
  }
  const auto along = [](const Values& cell) { return diffusivity_of(cell, at_sigma_l); };
  return {sum / mass, quantile(values_of(heart.sample, along), 0.98)};
}

/// A site that an earlier one is still pacing adds little to the map, but their amplitudes add up,
/// and a few of them make the step unstable. It is left out, or waits if all must be kept.
std::vector<TimedPoint> without_piles(const std::vector<TimedPoint>& sites, double radius,
                                      bool keeps_all) {
  std::vector<TimedPoint> kept;
  for (const TimedPoint& site : sites) {
    double start = site.time;
    for (const TimedPoint& earlier : kept) {
      if (distance(site.position, earlier.position) < radius)
        start = std::max(start, earlier.time + found_duration);
    }
    if (keeps_all || start == site.time) kept.push_back({site.position, start});
  }
  return kept;
}

}  // namespace

void SignalSites::place(std::size_t number, BeatCutter& cutter, const ForEachBlock& blocks,
                        Notes& notes) {
  BeatSpec& beat = file_.beats[number];
  const bool finds = beat.finds_sites && beat.has_only_signals();
  if (!finds && !(file_.fits() && beat.site_region)) return;
  const Grid& grid = job_.problem.grid;
  if (std::ranges::count(grid.periodic, true) > 0)
    bad_input("{}: signals can't place sites on a periodic grid; give it stimuli", beat.key);
  const bool goes_on = finds && take_sites_found_earlier(file_, number, shelf_, job_.problem);
  // Samples need the rivals, and the same search finds the same ones again.
  const bool searches = finds && (!goes_on || job_.fit.sampling);
  if (file_.purpose != Purpose::misfit) {
    model::Waves recording = cutter.fitted_signals(file_.time);
    const std::vector<int> leads = keep_some_leads(recording);
    std::optional<Field> region;
    if (beat.site_region) region.emplace(*beat.site_region, shelf_, grid);
    // A cutter counts what it cuts, so the job's own must not see a block twice.
    Job aside = job_;
    aside.problem.parameters.clear();
    ParameterCutter parameters(file_, shelf_, aside);
    const CoarseHeart heart = coarsen_heart(job_.problem, parameters, leads_,
                                            searches ? leads : std::vector<int>(), region, blocks);
    regions_[number] = heart.site_region();
    if (regions_[number].points.empty())
      bad_input("{} is set at no simulated cell, so no site could lie in it",
                region.value().name());
    if (searches) find(number, heart, recording, goes_on, notes);
  }
  if (!finds) return;
  file_.fit.is_near_signals = file_.beats.size() == 1;
  // The starts are free, and the speed will have no trust. So no other search would decide
  // anything.
  beat.signal_offset_given = beat.signal_filter_given = true;
  cutter.take_stimuli(shelf_, grid);
}

void SignalSites::find(std::size_t number, const CoarseHeart& heart, const model::Waves& recording,
                       bool has_sites, Notes& notes) {
  BeatSpec& beat = file_.beats[number];
  model::Term& term = beat.signal_term;
  const TypicalTissue tissue(job_, heart.sample);
  if (!tissue.conducts())
    bad_input("{}: the model's cells carry no front, so no site can be found", beat.key);
  const double speed = 1 / std::sqrt(tissue.upstroke());
  const auto [usual, most] = diffusivities_of(heart);
  const double foot = std::sqrt(usual) / speed;
  const TravelTimes travel =
      travel_times(heart, share_of_speed * speed, feet_of_blur * foot, threads_);
  if (!(travel.tick > 0)) bad_input("{}: the tissue is too small to find sites in", beat.key);
  const double longest = TravelTimes::longest * travel.tick;
  const auto [slowest, quickest] = tissue.leeway();
  const CoarseSignals signals(recording, term.filter,
                              std::max({spread_of_upstroke * tissue.upstroke(),
                                        least_ticks_of_upstroke * travel.tick, recording.interval}),
                              longest / slowest);
  if (!signals.shows_anything()) {
    bad_input("{} shows no beat within the run, so no site can be found. Check time.duration",
              describe(beat.signals.value()));
  }

  const Grid& grid = job_.problem.grid;
  const double radius = std::max(feet_of_a_site * foot, 2 * widest_spacing(grid));
  const double height = tissue.parameters()[model::threshold_parameter] - tissue.membrane().rest();
  const double drained = 6 * quickest * quickest * most / (radius * radius);
  const double amplitude = safety_of_a_site * height * (1 / found_duration + drained);
  // A site's front begins at its rim, once it has fired.
  const double head_start = radius / travel.speed - found_duration / 2;
  const bool has_clock = beat.signal_offset_given && term.offset_rule == model::Term::Offset::given;
  std::vector<Explanation> found =
      explain_signals({heart,
                       travel,
                       signals,
                       beat.sites,
                       {slowest / error_of_speed, quickest * error_of_speed},
                       has_clock ? term.offset - head_start : -INFINITY},
                      threads_);

  const Explanation& taken = found.front();
  const double zero =
      has_clock || (has_sites && term.offset_rule == model::Term::Offset::given)
          ? term.offset
          : std::floor(taken.sites.front().time + head_start - room_before_sites * longest);
  if (term.offset_rule == model::Term::Offset::given) term.offset = zero;
  for (Explanation& each : found) {
    each.sites = without_piles(each.sites, radius, beat.sites.has_value());
    for (TimedPoint& site : each.sites) site.time = std::max(site.time + head_start - zero, 0.0);
    if (&each != &taken) rivals_[number].push_back(each.sites);
  }
  speeds_.push_back(std::clamp(taken.speed, slowest, quickest));
  if (has_sites) return;
  for (const TimedPoint& site : taken.sites)
    beat.stimuli.push_back(found_source(file_, beat, grid, site, radius, amplitude));

  std::string note = fmt::format(
      "{}: on travel times, {} site{} at {:.2f} times the given speed left about {:.0f}% of the "
      "signals",
      beat.key, taken.sites.size(), taken.sites.size() == 1 ? "" : "s", taken.speed,
      100 * taken.residual);
  if (found.size() > 1) {
    note += fmt::format(". Other sites did about as well, with maps up to {:.1f} ms RMS away",
                        std::ranges::max(values_of(found, &Explanation::apart)));
  }
  notes.push_back(std::move(note));
}

std::optional<double> SignalSites::scale() const {
  if (speeds_.empty()) return std::nullopt;
  return median(speeds_) * median(speeds_);
}

void SignalSites::settle(Job& job) const {
  const std::vector<fit::SourceRange>& ranges = job.fit.sources;
  const auto first_of = [&](std::size_t beat) {
    return first_number(job.problem, static_cast<int>(beat));
  };
  for (auto [beat, region] : regions_) {
    for (std::size_t i = first_of(beat); i < first_of(beat + 1); i += model::source_numbers) {
      const auto moves = [](const fit::SourceRange& of) { return of.bounds[0] < of.bounds[1]; };
      if (!std::ranges::any_of(std::span(ranges).subspan(i, model::source_start), moves)) continue;
      region.sources.push_back(i);
      const Point given{ranges[i].first, ranges[i + 1].first, ranges[i + 2].first};
      const double gap = distance(given, region.mean_near(given));
      if (gap <= ranges[i + model::source_radius].first + 2 * region.width) continue;
      bad_input("{}: its site at {} lies {:.3g} mm from its site_region", file_.beats[beat].key,
                describe(given), gap);
    }
    if (!region.sources.empty()) job.fit.site_regions.push_back(std::move(region));
  }
  for (const auto& [beat, rivals] : rivals_) {
    for (std::size_t rival = 0; rival < rivals.size(); ++rival) {
      if (rival == job.fit.rival_sources.size())
        job.fit.rival_sources.push_back(numbers_of(job.problem));
      Values& numbers = job.fit.rival_sources[rival];
      auto site = rivals[rival].begin();
      for (std::size_t i = first_of(beat); i < first_of(beat + 1); i += model::source_numbers) {
        numbers[i + model::source_start] = model::never;
        if (site == rivals[rival].end()) continue;
        std::ranges::copy(site->position, &numbers[i]);
        numbers[i + model::source_start] = site++->time;
      }
    }
  }
}

}  // namespace adhex::setup
