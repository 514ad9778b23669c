#include "formats/inputs/fit_sources.hpp"

#include "formats/inputs/distances.hpp"
#include "model/sources.hpp"

namespace adhex::formats {
namespace {

// The figures behind these values are in journal/fitted-sources.md.

constexpr double speed_leeway = 4;
/// A source may lie so many of the grid's diagonals beyond it.
constexpr double farthest_outside = 3;
/// Of its first radius.
constexpr double least_radius_share = 0.5;
constexpr double most_radius_share = 3;

fit::SourceRange held_at(double number) { return {number, {number, number}}; }

class Ranges {
 public:
  /// `span` is that of the beat's recorded times.
  Ranges(const model::Problem& problem, const model::Beat& beat, const model::Stimulus& source,
         double span)
      : problem_(problem),
        beat_(beat),
        source_(source),
        smooth_(source.smooth.value()),
        span_(std::max(smooth_.duration, span)),
        rivals_(std::sqrt(static_cast<double>(beat.stimuli.size()))) {}

  std::array<fit::SourceRange, model::source_numbers> all() const {
    return {along(0), along(1), along(2), of_start(), of_radius(), of_speed()};
  }

 private:
  /// If not, it is the user's sphere, whose size and time are known.
  bool is_guessed() const { return smooth_.found || model::enters(source_); }

  fit::SourceRange along(int axis) const {
    const Grid& grid = problem_.grid;
    const double place = source_.center[axis];
    if (grid.thin(axis)) return held_at(place);
    const double beyond =
        std::isfinite(smooth_.lo[axis]) ? farthest_outside * diagonal_of(grid) : 0;
    return {place,
            {std::min(grid.origin[axis] - beyond, place),
             std::max(last_position(grid)[axis] + beyond, place)},
            1.5 * rivals_ * smooth_.speed,
            std::max(2 * source_.radius, diagonal_of(grid) / 8)};
  }

  /// A lone stimulus's start says nothing that a fitted clock does not.
  fit::SourceRange of_start() const {
    const double start = smooth_.start;
    if (beat_.stimuli.size() == 1 && (beat_.fit_offset || !is_guessed())) return held_at(start);
    const double end = problem_.dt * problem_.steps;
    return {start, {std::min(start, 0.0), std::max(start, end)}, rivals_, span_ / 6};
  }

  fit::SourceRange of_radius() const {
    const double radius = source_.radius;
    if (!is_guessed() || radius <= smooth_.edge) return held_at(radius);
    return {radius,
            {std::max(least_radius_share * radius, smooth_.edge), most_radius_share * radius},
            3 * rivals_ * smooth_.speed,
            radius / 4};
  }

  fit::SourceRange of_speed() const {
    const double speed = smooth_.speed;
    return {speed,
            {speed / speed_leeway, speed * speed_leeway},
            6 * rivals_ * speed / span_,
            speed / 4};
  }

  const model::Problem& problem_;
  const model::Beat& beat_;
  const model::Stimulus& source_;
  const model::Smooth& smooth_;
  double span_;
  double rivals_;  ///< The stimuli share the recorded points, so each one's numbers count for less.
};

/// If not, the earlier fit had another beat in this place, or the user has moved the site.
bool is_same_site(const EarlierSource& earlier, const model::Stimulus& source, const Grid& grid) {
  const Point fitted{earlier.numbers[0], earlier.numbers[1], earlier.numbers[2]};
  // The farther outside a site lies, the less well its place is known.
  const double outside = distance(source.center, grid.position(nearest_cell(grid, source.center)));
  const double leeway = 2 * source.radius + outside;
  return earlier.given_alike || distance(source.center, fitted) <= leeway ||
         distance(source.center, earlier.first_center) <= leeway;
}

/// The bounds, and the recorded points that count, stay those of the first fit.
void continue_sources(const JobFile& file, Job& job) {
  Values numbers = numbers_of(job.problem);
  auto next = numbers.begin();
  for (std::size_t beat = 0; beat < job.problem.beats.size(); ++beat) {
    std::vector<model::Stimulus>& stimuli = job.problem.beats[beat].stimuli;
    for (std::size_t i = 0; i < stimuli.size(); ++i) {
      std::optional<model::Smooth>& smooth = stimuli[i].smooth;
      if (!smooth) continue;
      const auto earlier = file.fit.continued_sources.find({beat, i});
      if (earlier != file.fit.continued_sources.end() &&
          is_same_site(earlier->second, stimuli[i], job.problem.grid)) {
        std::ranges::copy(earlier->second.numbers, next);
        if (!smooth->found && !smooth->given) smooth->given = stimuli[i].center;
      }
      next += model::source_numbers;
    }
  }
  for (std::size_t i = 0; i < job.fit.sources.size(); ++i) {
    fit::SourceRange& range = job.fit.sources[i];
    numbers[i] = range.first = std::clamp(numbers[i], range.bounds[0], range.bounds[1]);
  }
  place_sources(numbers, job.problem);
}

}  // namespace

void settle_sources(const JobFile& file, const std::list<BeatCutter>& beats, Job& job) {
  if (job.kind != JobKind::fit) return;
  auto cutter = beats.begin();
  for (const model::Beat& beat : job.problem.beats) {
    const Spread times = (cutter++)->times();
    for (const model::Stimulus& source : beat.stimuli) {
      if (!source.smooth) continue;
      const Ranges ranges(job.problem, beat, source, times.most - times.least);
      std::ranges::copy(ranges.all(), std::back_inserter(job.fit.sources));
    }
  }
  continue_sources(file, job);
}

}  // namespace adhex::formats
