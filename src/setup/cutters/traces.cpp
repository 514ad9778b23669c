#include "setup/cutters/traces.hpp"

#include <algorithm>
#include <cmath>

#include "base/hash.hpp"
#include "formats/blame.hpp"
#include "formats/limits.hpp"
#include "model/readout.hpp"
#include "setup/cutters/time_step.hpp"

namespace adhex::setup {
namespace {

/// A list of electrodes will do: its header says that x, y and z come first.
std::vector<Point> positions_in(const ArrayPtr& listed) {
  const ArrayPtr& array = listed->trimmed ? listed->trimmed : listed;
  const Shape& shape = array->view.shape;
  if (shape.size() != 2 || (shape[1] != 3 && !array->electrodes) || shape[0] < 1 ||
      std::cmp_greater(shape[0], limits::receivers_per_beat)) {
    bad_input("it has the shape {}, but must be 1 to {} rows of x, y and z", to_string(shape),
              limits::receivers_per_beat);
  }
  if (listed->unknown_headings) {
    bad_input("its header does not say which column is which; call them x, y and z");
  }
  const Values values = read_rows(array, shape[0], "rows of x, y and z");
  std::vector<Point> positions;
  for (std::size_t i = 0; i < values.size(); i += shape[1]) {
    positions.push_back({values[i], values[i + 1], values[i + 2]});
  }
  return positions;
}

}  // namespace

ListedReceivers listed_positions(const PositionsSpec& spec, ArrayShelf& shelf) {
  if (const auto* listed = std::get_if<std::vector<Point>>(&spec)) return {*listed};
  const auto* file = std::get_if<FieldSpec>(&spec);
  if (file == nullptr) return {};
  const ArrayPtr array = shelf.get(*file);
  // Rows of x, y and z whose columns have no labels may still have names along them.
  return {
      blaming(describe(*file), [&] { return positions_in(array); }),
      array->electrodes ? array->lists : lists_along(array->trimmed ? *array->trimmed : *array, 0),
      array->declared.contains("frame") && array->declared.at("frame") == "LPS"};
}

PlacedReceivers find_receivers(const BeatSpec& spec, ArrayShelf& shelf, const Grid& grid,
                               const std::optional<Field>& mask) {
  ListedReceivers listed = listed_positions(spec.receivers, shelf);
  if (listed.positions.empty()) return {};
  const double reach = spec.timed ? spec.electrode_reach : 0;
  const auto* file = std::get_if<FieldSpec>(&spec.receivers);
  PlacedReceivers placed =
      blaming(file != nullptr ? describe(*file) : spec.key + ".receivers",
              [&] { return place_receivers(listed.positions, grid, mask, reach); });
  placed.listed = std::move(listed);
  return placed;
}

TraceCutter::TraceCutter(const FieldSpec& spec, ArrayShelf& shelf, const model::Beat& beat,
                         const ListedReceivers& receivers)
    : beat_(beat), rows_(Waveforms::read(spec, shelf, receivers, Waveforms::of_receivers)) {
  if (!is_recording()) return;
  const Reporter reporter = shelf.reporter_for(spec);
  rows_.blank(blaming(rows_.name, [&] { return flagged_receivers(receivers, reporter); }));
}

void TraceCutter::lay_on_steps(const model::Problem& problem, std::optional<double> interval,
                               Notes& notes) {
  if (rows_.values.empty()) {
    rows_.columns = problem.steps;
    check_size(rows_.columns);
    while (rows_.values.size() < beat_.receivers.size() * rows_.columns) {
      rows_.values.push_back(seeded_uniform(0xc07, rows_.values.size()));
    }
  } else if (interval && is_recording()) {
    const std::size_t stride = steps_between_values(*interval, problem.dt);
    rows_.note_length(problem, stride, notes);
    blaming(rows_.name, [&] { check_size(problem.steps); });
    rows_.spread_out(stride, problem.steps);
  } else if (std::cmp_not_equal(rows_.columns, problem.steps)) {
    bad_input("{}: a trace has {} values, but needs one for each of the {} steps of {} ms{}",
              rows_.name, rows_.columns, problem.steps, problem.dt,
              is_recording() ? "; or give the ms between its values as time.trace_interval" : "");
  }
  rows_.check_values(beat_, is_recording());
}

void TraceCutter::check_size(std::size_t steps) const {
  const std::size_t rows = beat_.receivers.size();
  if (rows * steps > limits::trace_values) {
    bad_input("{} receivers and {} steps are past the limit of {} values", rows, steps,
              limits::trace_values);
  }
}

Bytes TraceCutter::cut(const Cells& cells) const {
  Values rows;
  for (const std::size_t receiver : model::receivers_in(beat_, cells.owned())) {
    const auto row = std::span(rows_.values).subspan(receiver * rows_.columns, rows_.columns);
    rows.insert(rows.end(), row.begin(), row.end());
  }
  return Bytes::adopt(std::move(rows));
}

Spread TraceCutter::recorded() const {
  Spread spread;
  for (const double value : rows_.values) {
    if (is_recording() && !std::isnan(value)) spread.add(value);
  }
  return spread;
}

}  // namespace adhex::setup
