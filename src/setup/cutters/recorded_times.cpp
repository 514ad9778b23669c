#include "setup/cutters/recorded_times.hpp"

#include <algorithm>

#include "setup/cutters/electrodes.hpp"
#include "setup/cutters/pixel_centres.hpp"

namespace adhex::setup {
namespace {

void check_weight(const Field& field, const Cells& cells, const Values& weights, std::size_t i) {
  if (std::isfinite(weights[i]) && weights[i] >= 0) return;
  reject_value(field, cells, cells.owned(), i,
               fmt::format("has {}, but a weight must be finite and 0 or more", weights[i]));
}

}  // namespace

void check_weights(const Field& map, const Field& weights, const Cells& cells) {
  const Values times = map.read(cells, cells.owned());
  const Values weight = weights.read(cells, cells.owned());
  cells.for_each(cells.owned(), [&](Index /*cell*/, std::size_t i) {
    if (!is_missing_time(times[i])) check_weight(weights, cells, weight, i);
  });
}

/// One block's.
struct RecordedTimes::Part {
  Spread fitted;
  Spread held_out;
  Spread paced;
  std::vector<std::uint64_t> points;
  std::vector<Point> places;  ///< Of those that a fit fits.
  Sample some;
  FewTimes few;
  PacedSample some_paced;
};

RecordedTimes::Part RecordedTimes::new_part() {
  const std::lock_guard lock(mutex_);
  return {.some = some_.part(), .few = few_.part(), .some_paced = some_paced_.part()};
}

void RecordedTimes::add(Part& part) {
  fitted_.add(part.fitted);
  held_out_.add(part.held_out);
  paced_.add(part.paced);
  spacing_.add(part.places);
  if (!std::ranges::is_sorted(part.points)) std::ranges::sort(part.points);
  points_ += std::unique(part.points.begin(), part.points.end()) - part.points.begin();
  const std::lock_guard lock(mutex_);
  some_.add(part.some);
  few_.add(part.few);
  some_paced_.add(part.some_paced);
}

void RecordedTimes::require_some(const std::string& name) const {
  if (fitted().count > 0) return;
  bad_input("{}: no recorded time in the tissue has any weight{}", name,
            beat_.held_out > 0 ? ", once fit.held_out has taken its share" : "");
}

void RecordedTimes::cut_map(const Field& map, const std::optional<Field>& weights,
                            const std::optional<Field>& mask, const PacedCells& paced,
                            const Block& block) {
  const Cells& cells = block.cells;
  const bool pixelated = beat_.recording && beat_.recording->pixelated;
  Values times = map.read(cells, cells.owned());
  Values weight = weights ? weights->read(cells, cells.owned()) : Values();
  Values pixels = pixelated ? pixels_of(*map.resampled(), cells) : Values();
  Part part = new_part();
  const bool counts_points = beat_.recording && !samples_;
  if (counts_points && !beat_.centred()) {
    part.places.reserve(times.size());
    part.points.reserve(times.size());
  }
  const Box whole = cells.grid().box();
  cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
    const std::uint64_t index = whole.index(cell);
    const auto pixel = pixelated ? static_cast<std::uint64_t>(pixels[i]) : index;
    const auto timed = [&] {
      return TimedPoint{cells.grid().position(cell), times[i], weights ? weight[i] : 1};
    };
    if (!is_missing_time(times[i]) && paced.has(cell)) {
      const bool counts = !weights || (std::isfinite(weight[i]) && weight[i] > least_weight_);
      if (counts && !is_held_out(beat_, cells.grid(), pixel)) part.some_paced.add(index, timed);
      part.paced.add(std::exchange(times[i], NAN));
    }
    if (is_missing_time(times[i])) {
      times[i] = NAN;
      if (weights) weight[i] = 0;
      return;
    }
    if (weights) check_weight(*weights, cells, weight, i);
    if (weights && weight[i] < least_weight_) weight[i] = 0;
    if (beat_.centred() || (weights && weight[i] == 0)) return;
    const bool held_out = beat_.held_out > 0 && is_held_out(beat_, cells.grid(), pixel);
    (held_out ? part.held_out : part.fitted).add(times[i]);
    if (counts_points && !held_out) part.places.push_back(cells.grid().position(cell));
    if (counts_points) part.points.push_back(pixel);
    if (held_out) return;
    part.few.add(index, [&] { return times[i]; });
    if (samples_) part.some.add(index, timed);
  });
  beat_.centred() ? cut_centres(centres_of(map, weights, mask, cells), paced, block) : add(part);
  block.emit(model::observed_name(number_), Bytes::adopt(std::move(times)));
  if (weights) block.emit(model::weights_name(number_), Bytes::adopt(std::move(weight)));
  if (pixelated) block.emit(model::pixels_name(number_), Bytes::adopt(std::move(pixels)));
}

bool RecordedTimes::count(const model::Electrode& electrode, std::uint64_t point, bool held_out,
                          const PacedCells& paced, const Grid& grid, Part& part) const {
  part.points.push_back(point);
  const TimedPoint timed{position_of(grid, electrode), electrode.observed, electrode.weight};
  if (paced.has(electrode)) {
    if (!held_out) part.some_paced.add(point, [&] { return timed; });
    part.paced.add(electrode.observed);
    return false;
  }
  (held_out ? part.held_out : part.fitted).add(electrode.observed);
  if (held_out) return true;
  if (beat_.recording) part.places.push_back(timed.position);
  part.few.add(point, [&] { return electrode.observed; });
  if (samples_) part.some.add(point, [&] { return timed; });
  return true;
}

void RecordedTimes::cut_centres(std::vector<model::Centre> centres, const PacedCells& paced,
                                const Block& block) {
  const Grid& grid = block.cells.grid();
  Part part;
  std::erase_if(centres, [&](const model::Centre& centre) {
    if (centre.electrode.weight < least_weight_) return true;
    const bool held_out = is_held_out(beat_, grid, centre.pixel);
    return !count(centre.electrode, centre.pixel, held_out, paced, grid, part);
  });
  add(part);
  block.emit(model::centres_name(number_),
             centres.empty() ? Bytes() : Bytes::adopt(std::move(centres)));
}

void RecordedTimes::cut_electrodes(std::vector<model::Electrode> electrodes,
                                   const PacedCells& paced, const Block& block) {
  const Grid& grid = block.cells.grid();
  Part part;
  for (model::Electrode& electrode : electrodes) {
    if (electrode.weight < least_weight_) electrode.weight = 0;
    if (electrode.weight == 0) continue;
    const bool held_out = is_held_out(beat_, grid, electrode);
    if (!count(electrode, electrode.number, held_out, paced, grid, part)) electrode.weight = 0;
  }
  add(part);
  block.emit(model::observed_name(number_),
             electrodes.empty() ? Bytes() : Bytes::adopt(std::move(electrodes)));
}

}  // namespace adhex::setup
