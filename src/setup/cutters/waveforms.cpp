#include "setup/cutters/waveforms.hpp"

#include <algorithm>
#include <ranges>

#include "formats/blame.hpp"
#include "formats/inputs/declaration.hpp"
#include "formats/inputs/lead_signs.hpp"
#include "formats/inputs/recording_header.hpp"
#include "formats/limits.hpp"

namespace adhex::setup {
namespace {

/// A table without the empty rows or columns that are no receiver's. Empty times keep their place.
ArrayPtr without_padding(const ArrayPtr& array, std::int64_t receivers) {
  if (!array || !array->trimmed || std::ranges::count(array->view.shape, receivers) > 0)
    return array;
  const Shape& whole = array->view.shape;
  const Shape& tight = array->trimmed->view.shape;
  const bool fits = tight == Shape{receivers, whole[1]} || tight == Shape{whole[0], receivers};
  return fits ? array->trimmed : array;
}

}  // namespace

Values read_rows(const ArrayPtr& array, std::int64_t rows, std::string_view wanted) {
  if (!array) bad_input("it must be {}, not a number", wanted);
  double count = 1;
  for (const std::int64_t extent : array->view.shape) count *= static_cast<double>(extent);
  if (count > limits::trace_values) {
    bad_input("it is past the limit of {} values", limits::trace_values);
  }
  const Box box{{}, {static_cast<int>(rows), static_cast<int>(count) / static_cast<int>(rows), 1}};
  const auto volume = box.empty() ? std::nullopt : Volume::of(array, box.hi, 1);
  if (!volume) {
    bad_input("it has the shape {}, but must be {}", to_string(array->view.shape), wanted);
  }
  Values values(box.size());
  volume->read(box, box, values.data());
  return values;
}

Waveforms Waveforms::read(const FieldSpec& spec, ArrayShelf& shelf, const ListedReceivers& listed,
                          Nouns nouns) {
  Waveforms found{describe(spec), nouns};
  const auto rows = std::ssize(listed.positions);
  const ArrayPtr table = without_padding(shelf.get(spec), rows);
  const bool has_leads = nouns.row == of_leads.row;
  if (table && has_leads) blaming(found.name, [&] { refuse_other_signs(*table, listed); });
  const std::string matched = found.name + (has_leads ? ", whose receivers are the leads" : "");
  const ArrayPtr array =
      blaming(matched, [&] { return table ? rows_of_receivers(table, listed) : table; });
  if (array && use_of(spec, shelf.file()).kind == Use::recording) {
    const Reporter reporter = shelf.reporter_for(spec);
    blaming(found.name, [&] {
      weigh_sample_numbers(*array, shelf.file().time, reporter);
      weigh_order(*array, reporter);
      weigh_trace_names(*table, listed, spec, shelf.file());
    });
  }
  if (array && array->electrodes) bad_input("{}: it lists positions, and not traces", found.name);
  const auto wanted = fmt::format(
      "a row or a column for each of the {} {}s, and no other, not even of times unless it is "
      "headed \"time\" and evenly spaced",
      rows, nouns.row);
  found.values = blaming(found.name, [&] { return read_rows(array, rows, wanted); });
  found.columns = found.values.size() / rows;
  const auto starts_empty = [&](auto row) { return std::isnan(found.values[row * found.columns]); };
  found.has_blanks =
      array->trimmed || std::ranges::all_of(std::views::iota(0L, rows), starts_empty);
  return found;
}

void Waveforms::blank(const std::vector<std::size_t>& rows) {
  for (const std::size_t row : rows)
    std::ranges::fill(std::span(values).subspan(row * columns, columns), NAN);
}

void Waveforms::note_length(const model::Problem& problem, std::size_t stride, Notes& notes) const {
  const std::size_t within = (problem.steps - 1) / stride + 1;
  if (columns > within + 1 || columns + 1 < within) {
    notes.push_back(fmt::format("{}: it lasts {:.6g} ms and the run {:.6g} ms; the shorter counts",
                                name, problem.dt * static_cast<double>(stride * columns),
                                problem.dt * problem.steps));
  }
  if (has_blanks)
    notes.push_back(name + ": its rows or columns with no values count as time that passed");
}

void Waveforms::spread_out(std::size_t stride, std::size_t length) {
  const std::size_t rows = values.size() / columns;
  Values spread(rows * length, NAN);
  for (std::size_t row = 0; row < rows; ++row) {
    for (std::size_t i = 0; i < columns && i * stride < length; ++i)
      spread[row * length + i * stride] = values[row * columns + i];
  }
  values = std::move(spread);
  columns = length;
}

void Waveforms::check_values(const model::Beat& beat, bool is_recording,
                             const model::Term& term) const {
  double squares = 0;
  for (std::size_t i = 0; i < values.size(); ++i) {
    const double value = values[i];
    if (is_recording && std::isnan(value)) continue;
    if (!std::isfinite(value * value)) {
      bad_input("{}: {} {} has {} at {} {}", name, nouns.row, i / columns + 1, value, nouns.column,
                i % columns);
    }
    if (!is_row_held_out(beat, i / columns, values.size() / columns, term))
      squares += value * value;
  }
  if (is_recording && !std::isnormal(squares)) {
    bad_input("{}: the misfit is relative to the traces{}, but their squares add up to {}", name,
              beat.held_out > 0 ? " that fit.held_out leaves" : "", squares);
  }
}

}  // namespace adhex::setup
