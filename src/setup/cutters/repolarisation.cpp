#include "setup/cutters/repolarisation.hpp"

#include <algorithm>

#include "model/observables/names.hpp"
#include "setup/cutters/pixel_centres.hpp"

namespace adhex::setup {
namespace {

bool give_the_same(const FieldSpec& early, const FieldSpec& late, ArrayShelf& shelf) {
  return early.array() != nullptr && late.array() != nullptr && *early.array() == *late.array() &&
         shelf.get(early)->later.empty();
}

}  // namespace

RepolarisationCutter::RepolarisationCutter(const JobFile& file, int number, ArrayShelf& shelf,
                                           const model::Problem& problem,
                                           const std::optional<Field>& mask, int threads)
    : number_(number), holding_out_{.held_out = file.fit.held_out} {
  const BeatSpec& beat = file.beats[number];
  const RepolarisationSpec& spec = beat.repolarisation.value();
  settings_ = {.threshold = *file.repolarisation_threshold.number(),
               .of_durations = spec.given == RepolarisationSpec::Given::durations,
               .weight = spec.weight.value_or(1)};
  if (!spec.field) return;
  if (file.kind == JobKind::fit) holding_out_.recording = file.fit.recording;
  name_ = describe(*spec.field);
  const std::optional<FieldSpec>& early = beat.observed ? beat.observed : beat.electrodes;
  if (spec.is_recorded() && early && give_the_same(*early, *spec.field, shelf)) {
    bad_input(R"({} would take the same values as {}; head a table's columns "lat" and "{}")",
              name_, early->key, settings_.of_durations ? "apd" : "rt");
  }
  if (spec.is_recorded() && holds_electrodes(shelf.get(*spec.field), problem.grid)) {
    settings_.observation = model::Observation::electrodes;
    electrodes_ = read_electrodes(*spec.field, shelf, problem.partition(), mask,
                                  beat.electrode_reach, threads);
    return;
  }
  settings_.observation =
      spec.is_recorded() ? model::Observation::map : model::Observation::cotangent;
  map_.emplace(*spec.field, shelf, problem.grid);
  if (spec.is_recorded() && beat.weights) weights_.emplace(*beat.weights, shelf, problem.grid);
  if (file.kind == JobKind::fit && spec.is_recorded() && has_own_centres(*map_, problem.grid)) {
    settings_.observation = model::Observation::electrodes;
    electrodes_ = pixels_as_electrodes(*map_, weights_, problem.partition(), mask, threads);
    return;
  }
  settings_.weighted = weights_.has_value();
}

void RepolarisationCutter::cut(const Block& block) {
  const std::string recorded = model::observed_repolarisation_name(number_);
  const auto rename = [&](const std::string& input, Bytes piece) {
    const bool is_weights = input == model::weights_name(number_);
    block.emit(is_weights ? model::repolarisation_weights_name(number_) : recorded,
               std::move(piece));
  };
  const Block renamed{block.id, block.cells, rename};
  const PacedCells none(block.cells);  // No stimulus decides when a cell repolarises.
  if (settings_.observation == model::Observation::cotangent)
    cut_finite(map_.value(), "a cotangent", recorded, block);
  if (settings_.observation == model::Observation::map)
    times_.cut_map(map_.value(), weights_, std::nullopt, none, renamed);
  if (settings_.observation != model::Observation::electrodes) return;
  if (weights_) check_weights(map_.value(), *weights_, block.cells);
  times_.cut_electrodes(electrodes_.of(block.id), none, renamed);
  if (map_ && holding_out_.held_out > 0)
    block.emit(model::held_out_pixels_name(number_), Bytes::adopt(held_out_pixels(block.cells)));
}

Values RepolarisationCutter::held_out_pixels(const Cells& cells) const {
  const Values times = map_.value().read(cells, cells.owned());
  const std::vector<std::uint64_t>& all = electrodes_.pixels;
  Values marks = pixels_of(*map_.value().resampled(), cells);
  for (std::size_t i = 0; i < marks.size(); ++i) {
    const auto own = std::ranges::equal_range(all, static_cast<std::uint64_t>(marks[i]));
    const bool is_held = !own.empty() && !is_missing_time(times[i]) &&
                         is_held_out(holding_out_, cells.grid(),
                                     electrodes_.placed.electrodes[own.begin() - all.begin()]);
    marks[i] = is_held ? 1 : 0;
  }
  return marks;
}

void RepolarisationCutter::finish(Notes& notes) const {
  const bool is_recorded = settings_.observation == model::Observation::map ||
                           settings_.observation == model::Observation::electrodes;
  if (is_recorded) times_.require_some(name_);
  if (!electrodes_.placed.note.empty()) notes.push_back(name_ + ": " + electrodes_.placed.note);
}

}  // namespace adhex::setup
