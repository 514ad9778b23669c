#include "setup/sites/fit_sources.hpp"

#include "fit/lbfgs.hpp"
#include "model/sources.hpp"
#include "setup/cutters/distances.hpp"
#include "setup/sites/slanting_fence.hpp"

namespace adhex::setup {
namespace {

// The figures behind these values are in journal/fitted-sources.md.

constexpr double speed_leeway = 4;
/// A source may lie so many of the grid's diagonals beyond it.
constexpr double farthest_outside = 3;
/// Of its first radius.
constexpr double least_radius_share = 0.5;
constexpr double most_radius_share = 3;

fit::SourceRange held_at(double number) { return {number, {number, number}}; }

bool has_signals_and_no_times(const model::Beat& beat) {
  return beat.has_recorded_signals() && beat.of_times() == model::Observation::none;
}

/// No offset shifts waveforms, so they show when the beat began.
double weight_of_waveforms(const model::Beat& beat) {
  return (beat.has_recorded_signals() ? beat.signals.value().weight : 0) +
         (beat.of_traces() == model::Observation::traces ? beat.trace_weight : 0);
}

/// The ms by which waveforms must be late to add about 1/2 to their misfit. That is relative, and
/// signals are smoothed while the sites move furthest.
double telling_delay_of_waveforms(const model::Beat& beat) {
  constexpr double of_smooth_signals = 16;
  return of_smooth_signals / std::sqrt(weight_of_waveforms(beat));
}

double telling_delay(const model::Beat& beat) {
  return has_signals_and_no_times(beat) ? telling_delay_of_waveforms(beat) : 1;
}

class Ranges {
 public:
  /// `span` is that of the beat's recorded times.
  Ranges(const model::Problem& problem, const model::Beat& beat, const model::Stimulus& source,
         const Fence& fence, double span)
      : problem_(problem),
        beat_(beat),
        source_(source),
        smooth_(source.smooth.value()),
        fence_(fence),
        span_(std::max(smooth_.duration, span)),
        delay_(std::sqrt(static_cast<double>(beat.stimuli.size())) * telling_delay(beat)) {}

  std::array<fit::SourceRange, model::source_numbers> all() const {
    std::array ranges{along(0), along(1), along(2), of_start(), of_radius(), of_speed()};
    add_slant(fence_, std::span(ranges).first<3>());
    return ranges;
  }

 private:
  /// If not, it is the user's sphere, whose size and time are known.
  bool is_guessed() const { return smooth_.found || model::enters(source_); }

  fit::SourceRange along(int axis) const {
    const Grid& grid = problem_.grid;
    const double place = source_.center[axis];
    if (grid.thin(axis)) return held_at(place);
    // Signals have no clock to fit, so leaving the grid would be the cheapest way to be late.
    const bool may_leave = model::enters(source_) || !has_signals_and_no_times(beat_);
    const double beyond =
        may_leave && std::isfinite(smooth_.lo[axis]) ? farthest_outside * diagonal_of(grid) : 0;
    return {place,
            {std::min(std::max(grid.origin[axis] - beyond, fence_.lo[axis]), place),
             std::max(std::min(last_position(grid)[axis] + beyond, fence_.hi[axis]), place)},
            1.5 * delay_ * smooth_.speed,
            std::max(2 * source_.radius, diagonal_of(grid) / 8)};
  }

  /// To times alone, a lone stimulus's start says nothing that a fitted clock does not.
  fit::SourceRange of_start() const {
    const double start = smooth_.start;
    const bool is_lone = beat_.stimuli.size() == 1;
    if (is_lone && weight_of_waveforms(beat_) == 0 && (beat_.fit_offset || !is_guessed()))
      return held_at(start);
    const double delay = is_lone && beat_.fit_offset ? telling_delay_of_waveforms(beat_) : delay_;
    const double end = problem_.dt * problem_.steps;
    return {start, {std::min(start, 0.0), std::max(start, end)}, delay, span_ / 6};
  }

  fit::SourceRange of_radius() const {
    const double radius = source_.radius;
    if (!is_guessed() || radius <= smooth_.edge) return held_at(radius);
    return {radius,
            {std::max(least_radius_share * radius, smooth_.edge),
             (fence_.may_grow ? most_radius_share : 1) * radius},
            3 * delay_ * smooth_.speed,
            radius / 4};
  }

  fit::SourceRange of_speed() const {
    const double speed = smooth_.speed;
    return {
        speed, {speed / speed_leeway, speed * speed_leeway}, 6 * delay_ * speed / span_, speed / 4};
  }

  const model::Problem& problem_;
  const model::Beat& beat_;
  const model::Stimulus& source_;
  const model::Smooth& smooth_;
  const Fence& fence_;
  double span_;
  double delay_;  ///< ms. The stimuli share the recording, so each one's counts for less.
};

/// The earlier fit's source that this one goes on from, if any.
const EarlierSource* earlier_of(const JobFile& file, const SourcePlace& place,
                                const model::Stimulus& source, const Grid& grid) {
  const auto found = file.fit.continued_sources.find(place);
  if (found == file.fit.continued_sources.end()) return nullptr;
  const EarlierSource& earlier = found->second;
  if (const auto& entrance = source.smooth.value().entrance) {
    if (earlier.entrance && earlier.entrance->center == entrance->center) return &earlier;
    if (!earlier.entrance && !file.beats[place.first].inside.empty()) return nullptr;
  }
  return is_same_site(earlier, source, grid) ? &earlier : nullptr;
}

std::vector<fit::SourceRange> ranges_of(const model::Problem& problem, const model::Beat& beat,
                                        const model::Stimulus& source, const Fence& fence,
                                        const Spread& times, const EarlierSource* earlier) {
  auto ranges = Ranges(problem, beat, source, fence, times.most - times.least).all();
  // The bounds, and the recorded points that count, stay those of the first fit.
  for (std::size_t i = 0; earlier != nullptr && i < earlier->numbers.size(); ++i)
    ranges[i].first = std::clamp(earlier->numbers[i], ranges[i].bounds[0], ranges[i].bounds[1]);
  if (earlier != nullptr && earlier->numbers[model::source_start] == model::never)
    ranges[model::source_start] = held_at(model::never);
  return {ranges.begin(), ranges.end()};
}

/// Returns whether any of the beat's fronts goes on entering, as in an earlier fit.
bool add_ranges(const JobFile& file, std::size_t number, const Spread& times, Job& job,
                std::set<SourcePlace>& continued) {
  model::Beat& beat = job.problem.beats[number];
  bool still_enters = false;
  for (std::size_t i = 0; i < beat.stimuli.size(); ++i) {
    model::Stimulus& source = beat.stimuli[i];
    if (!source.smooth) continue;
    const EarlierSource* earlier = earlier_of(file, {number, i}, source, job.problem.grid);
    if (earlier != nullptr) source.smooth->pulse = earlier->pulse;
    const StimulusSpec& spec = file.beats[number].stimuli[i];
    for (const fit::SourceRange& range :
         ranges_of(job.problem, beat, source, spec.fence, times, earlier))
      job.fit.sources.push_back(spec.held ? held_at(range.first) : range);
    if (job.fit.continuation) {
      for (const fit::SourceRange& range :
           ranges_of(job.problem, beat, source, spec.fence, times, spec.held ? earlier : nullptr))
        job.fit.continuation->own_sources.push_back(spec.held ? held_at(range.first) : range);
    }
    if (spec.held) continued.insert({number, i});
    if (earlier == nullptr) continue;
    continued.insert({number, i});
    still_enters = still_enters || source.smooth->entrance;
    if (!source.smooth->found && !source.smooth->given) source.smooth->given = source.center;
  }
  return still_enters;
}

/// The sources that were not moved out have the same ranges in both starts.
fit::InsideStart inside_start(const JobFile& file, std::size_t number, const Spread& times,
                              const Job& job, std::set<SourcePlace>& continued) {
  const model::Beat& beat = job.problem.beats[number];
  const auto first =
      static_cast<std::uint32_t>(first_number(job.problem, static_cast<int>(number)));
  fit::InsideStart start{
      static_cast<int>(number), first, {job.fit.sources.begin() + first, job.fit.sources.end()}};
  auto next = start.sources.begin();
  for (std::size_t i = 0; i < beat.stimuli.size(); ++i) {
    if (!beat.stimuli[i].smooth) continue;
    if (beat.stimuli[i].smooth.value().entrance && !file.beats[number].stimuli[i].held) {
      const StimulusSpec& spec = file.beats[number].inside[i];
      const model::Stimulus& source = spec.stimulus;
      const EarlierSource* earlier = earlier_of(file, {number, i}, source, job.problem.grid);
      if (earlier != nullptr && earlier->entrance) earlier = nullptr;
      if (earlier != nullptr) continued.insert({number, i});
      std::ranges::copy(ranges_of(job.problem, beat, source, spec.fence, times, earlier), next);
    }
    next += model::source_numbers;
  }
  return start;
}

/// The same start in the job's own first guess.
fit::InsideStart own_inside_start(const JobFile& file, std::size_t number, const Spread& times,
                                  Job job) {
  JobFile own = file;
  own.fit.continued_sources.clear();
  job.fit = afresh(job.fit);
  std::set<SourcePlace> none;
  return inside_start(own, number, times, job, none);
}

void note_sites_left(const JobFile& file, const std::set<SourcePlace>& continued, Notes& notes) {
  for (const auto& [place, earlier] : file.fit.continued_sources) {
    const BeatSpec& beat = file.beats[place.first];
    if (!continued.contains(place)) {
      notes.push_back(note_on_site_left(beat, earlier));
    } else if (beat.stimuli[place.second].held) {
      notes.push_back(
          fmt::format("fit.continue_from: {} is pinned where that fit left it, at {} mm",
                      beat.stimuli[place.second].key, describe(earlier.center())));
    }
  }
}

}  // namespace

bool is_same_site(const EarlierSource& earlier, const model::Stimulus& source, const Grid& grid) {
  if (!earlier.found) return true;
  const Point fitted = earlier.center();
  // The farther outside a site lies, the less well its place is known.
  const double outside = distance(source.center, grid.position(nearest_cell(grid, source.center)));
  const double leeway = 2 * source.radius + outside;
  // One that the search has moved out was found at the edge, and is found there again.
  const bool at_its_edge =
      !earlier.entrance &&
      distance(source.center, grid.position(nearest_cell(grid, fitted))) <= leeway;
  return at_its_edge || distance(source.center, fitted) <= leeway ||
         distance(source.center, earlier.first_center) <= leeway;
}

std::string note_on_site_left(const BeatSpec& beat, const EarlierSource& earlier) {
  return fmt::format(
      "fit.continue_from: {} does not take up that fit's site at {} mm, since its own are "
      "elsewhere",
      beat.key, describe(earlier.center()));
}

std::set<SourcePlace> settle_sources(const JobFile& file, const std::list<BeatCutter>& beats,
                                     Job& job, Notes& notes) {
  std::set<SourcePlace> continued;
  if (file.kind != JobKind::fit) {
    for (const auto& taken : file.fit.continued_sources) continued.insert(taken.first);
    return continued;
  }
  std::size_t number = 0;
  for (const BeatCutter& cutter : beats) {
    const bool still_enters = add_ranges(file, number, cutter.times(), job, continued);
    if (!file.beats[number].inside.empty()) {
      job.fit.inside.push_back(inside_start(file, number, cutter.times(), job, continued));
      job.fit.inside.back().goes_first = !still_enters;
      if (job.fit.continuation) {
        job.fit.continuation->own_inside.push_back(
            own_inside_start(file, number, cutter.times(), job));
      }
    }
    ++number;
  }
  note_sites_left(file, continued, notes);
  place_sources(fit::first_sources(job.fit), job.problem);
  if (file.purpose == Purpose::misfit) job.fit.sources.clear();
  return continued;
}

}  // namespace adhex::setup
