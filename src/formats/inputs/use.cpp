#include "formats/inputs/use.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <regex>

#include "formats/arrays/columns.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/options.hpp"
#include "formats/arrays/unit.hpp"
#include "formats/inputs/declaration.hpp"
#include "formats/inputs/named_axes.hpp"
#include "formats/inputs/recording_header.hpp"
#include "formats/inputs/sample_values.hpp"
#include "formats/inputs/side_values.hpp"
#include "formats/inputs/trace_rows.hpp"
#include "formats/inputs/volume.hpp"
#include "formats/text.hpp"
#include "model/equation.hpp"

namespace adhex::formats {
namespace {

Array in_unit(Array array, const std::string& wanted) {
  const UnitChange change = unit_change(array.description.unit, wanted);
  if (change.times == change.over) return array;
  array.unit_changes = {change};
  return converted(std::move(array), change);
}

/// Among scaled integers, 0 may lie between two, and is then what the nearest stands for. It means
/// "none" in fibres and weights, and is no value of most parameters.
Array with_zeros(Array array) {
  const double zero = 0.51 * array.resolution;
  if (zero == 0) return array;
  return converted(std::move(array),
                   [zero](double value) { return std::abs(value) < zero ? 0 : value; });
}

/// The same, unless all values are above 0 by more than a scale in single precision may err.
Array with_zeros_in_range(Array array) {
  if (array.resolution == 0) return array;
  double least = INFINITY;
  double most = 0;
  for_each_stored(array.view, [&](double stored) {
    const double value = array.convert ? array.convert(stored) : stored;
    least = std::fmin(least, value);
    most = std::fmax(most, value);
  });
  if (least > 2e-7 * most) return array;
  return with_zeros(std::move(array));
}

/// A mark for "no time" is known before the unit changes, and even if scaling has moved it.
Array as_times(Array array) {
  if (array.resolution > 0 || !array.description.unit.empty()) {
    const double slack = array.resolution > 0 ? 0.51 * array.resolution + 0.01 : 0;
    array = converted(std::move(array), [slack](double time) {
      const bool mark = std::abs(time + 10000) <= slack || std::abs(time + 9999) <= slack;
      return mark ? NAN : time;
    });
  }
  return in_unit(std::move(array), "ms");
}

/// Results once had 0 where a cell is not simulated, which is no value of a positive parameter.
Array as_parameter(Array array, const Use& use) {
  if (use.positive && array.description.in_grid_order && array.affine) {
    array = converted(std::move(array), [](double value) { return value == 0 ? NAN : value; });
  }
  return in_unit(std::move(array), use.unit);
}

/// Empty if it has none, or none that is known.
std::string unit_wanted(const Use& use) {
  if (use.kind == Use::trace_factors) return {};
  return use.kind == Use::times ? "ms" : use.unit;
}

Array as_recording(Array array, const Use& use, const Reporter& reporter) {
  const std::string& unit = array.description.unit;
  if (use.unit == "mV") return in_unit(std::move(array), "mV");
  if (!unit.empty())
    reporter.note("the model has no unit, so its values in " + unit + " are not converted");
  return array;
}

void weigh_gaps(const Use& use, const Array& array, const JobFile& file, const Reporter& reporter) {
  const Gaps& gaps = array.gaps;
  if (!gaps.cut_off.empty()) {
    reporter.doubt({"incomplete-file", "it seems to be cut off: " + gaps.cut_off,
                    "Copy it again, or if it is whole, end its last line"});
  }
  if (!gaps.unwritten.empty() && (use.positive || use.kind == Use::fibres)) {
    reporter.note(gaps.unwritten);  // A 0 in the tissue is refused.
  } else if (!gaps.unwritten.empty()) {
    reporter.doubt(
        {"incomplete-file", gaps.unwritten, "Write all of it, or give it a fill value of NaN"});
  }
  if (!gaps.mixed_units.empty()) {
    bad_input(
        "its headings {} differ in their units; give a map or traces one unit and no column of "
        "times, and call the columns of points x, y, z and lat",
        gaps.mixed_units);
  }
  if (use.is_recorded()) doubt_flags(gaps.unknown_flags, reporter);
  if (gaps.stale_range && use.kind != Use::labels) {
    reporter.doubt({"valid-range", gaps.out_of_range + ", which go on from the others",
                    "Remove that attribute if it is from before the values were changed"});
  } else if (!gaps.out_of_range.empty()) {
    reporter.note(gaps.out_of_range);
  }
  if (gaps.numbered_rows && use.kind > Use::positions) {
    reporter.doubt({"table-rows", "its first column may number the rows",
                    "Remove that column, or write its values with decimals"});
  }
  // Elsewhere the number of rows is checked.
  const bool timed_by_rows =
      use.kind == Use::wavelet || (use.kind == Use::recording && file.time.trace_interval);
  if (timed_by_rows && !gaps.unsure_row.empty() && array.view.shape[0] > array.view.shape[1]) {
    reporter.doubt(
        {"table-rows", gaps.unsure_row + ", and the time of each later row depends on it",
         "Remove that line, or write its values with decimals, and NaN for a missing one"});
  }
}

void weigh_square(const Array& array, const Reporter& reporter) {
  const Shape& shape = array.view.shape;
  if (shape.size() != 2 || shape[0] != shape[1] || shape[0] == 1) return;
  if (array.description.in_grid_order || has_time_axis(array)) return;
  if (has_names_along(array, 0) || has_names_along(array, 1)) return;
  reporter.doubt({"orientation",
                  fmt::format("it has the shape {}, so a receiver may have a row, as is assumed, "
                              "or a column",
                              to_string(shape)),
                  "Head its columns with the receivers' names, or name its axis \"time\""});
}

/// What was picked from a table or an xarray keeps its label, such as "A (uV)", and keeps it
/// through arithmetic too. So a unit there is never used, and is a doubt if it would change the
/// values.
void weigh_labels(const Array& array, const std::string& wanted, const Reporter& reporter) {
  if (wanted.empty() || !array.description.unit.empty()) return;
  if (array.declared.contains(wanted == "ms" ? "time_unit" : "unit")) return;
  const bool is_column = array.view.shape.size() == 1;
  for (const Axis& scalar : array.description.scalars) {
    if (scalar.labels.empty()) continue;
    const std::string& label = scalar.labels.front();
    std::string unit = unit_in_brackets(label);
    if (is_column && unit.empty()) unit = label.ends_with("_V") ? "V" : voltage_unit_in(label);
    if (unit.empty() || (unit == "V" && !is_column)) continue;  // As in "ventricle (V)".
    if (!find_unit_change(unit, wanted) || is_same_unit(unit, wanted)) continue;
    reporter.doubt({"units",
                    fmt::format(R"(its values are taken as {}, but its label "{}" says {})", wanted,
                                excerpt(label), unit),
                    R"(State the unit that they now have, as its attrs["units"])"});
  }
}

/// `heading` is empty unless it has a percentage but 90.
void weigh_level(std::string heading, const Array& array, const JobFile& file,
                 const Reporter& reporter) {
  if (const auto level = array.declared.find("level"); level != array.declared.end())
    heading = parse_number(level->second) == 90 ? "" : "level = " + level->second;
  if (heading.empty() || file.gives_repolarisation_threshold) return;
  reporter.doubt({"units",
                  fmt::format(R"(its "{}" would be compared with about 90% of repolarisation)",
                              excerpt(heading)),
                  "Give the voltage at which it was measured as model.repolarisation_threshold, or "
                  "if it is at 90%, describe it as { data = ..., level = 90 }"});
}

/// Only the unit of a voltage in mV is known.
std::optional<Use> use_of_state(const FieldSpec& spec, const EndStatesSpec& states,
                                const JobFile& file) {
  const auto is_it = [&](const auto& of_state) {
    return of_state.second.key == spec.key && of_state.second.value == spec.value;
  };
  if (std::ranges::any_of(states.cotangents, is_it)) return Use{};
  const auto initial = std::ranges::find_if(states.initial, is_it);
  if (initial == states.initial.end()) return std::nullopt;
  const model::EquationInfo& info = model::find_equation(file.model)->info();
  const bool has_unit = info.is_in_millivolts() && initial->first == info.states.front().name;
  return has_unit ? Use{Use::parameter, "mV"} : Use{};
}

}  // namespace

std::string other_level_in(const std::string& name) {
  // Any word may stand before it. It is no part of a date, and has no unit as in "apd_30min".
  static const std::regex level(
      R"((?:^|[^a-z\d.-]|(?=[a-z]))((?:[a-z]+[ _-]?)?[2-9][05])(?!\d|[.-]\d|min|[un]m|hz|c\b))",
      std::regex::icase);
  std::string last;  // A file's member comes after the file.
  for (std::sregex_iterator at(name.begin(), name.end(), level), end; at != end; ++at)
    last = at->str(1);
  return last.ends_with("90") ? "" : last;
}

Use use_of(const FieldSpec& spec, const JobFile& file) {
  static const std::map<std::string, Use::Kind> by_key{
      {"mask", Use::mask},           {"region", Use::mask},         {"regions", Use::labels},
      {"fibres", Use::fibres},       {"observed", Use::times},      {"electrodes", Use::times},
      {"receivers", Use::positions}, {"positions", Use::positions}, {"site_region", Use::mask}};
  if (spec.key.starts_with("signals.lead_fields")) return {Use::parameter, "kOhm"};
  const auto is_it = [&](const std::optional<FieldSpec>& one) {
    return one && one->key == spec.key && one->value == spec.value;
  };
  for (const BeatSpec& beat : file.beats) {
    if (beat.observed_traces && beat.observed_traces->key == spec.key)
      return {.kind = Use::recording,
              .unit = model::find_equation(file.model)->info().is_in_millivolts() ? "mV" : "",
              .interval = file.time.trace_interval};
    if (is_it(beat.observed)) return {.kind = Use::times, .weighted = beat.weights.has_value()};
    if (beat.has_recorded_repolarisation() && is_it(beat.repolarisation.value().field))
      return {
          .kind = Use::times,
          .weighted = beat.weights.has_value(),
          .later = beat.gives(RepolarisationSpec::Given::durations) ? LaterTimes::durations
                                                                    : LaterTimes::repolarisation,
          .other_level =
              other_level_in(std::filesystem::path(split_options(*spec.array()).name).filename())};
    if (const std::optional<Use> use = use_of_state(spec, beat.states, file)) return *use;
    if (beat.trace_cotangent && beat.trace_cotangent->key == spec.key) return {Use::trace_factors};
    if (beat.signals && beat.signals->key == spec.key) {
      return {.kind = beat.has_recorded_signals() ? Use::recording : Use::trace_factors,
              .unit = "mV",
              .interval = file.time.trace_interval,
              .is_absolute = beat.signal_term.gain == 1 && !beat.signal_term.fit_gain};
    }
    for (const StimulusSpec& stimulus : beat.stimuli) {
      if (!stimulus.wavelet || stimulus.wavelet->key != spec.key) continue;
      return {.kind = Use::wavelet, .interval = stimulus.wavelet_interval};
    }
  }
  // An earlier result's arrays share one key, and are named after what they hold.
  const std::string name = spec.key == "fit.continue_from"
                               ? std::filesystem::path(*spec.array()).stem().string()
                               : spec.key.substr(spec.key.rfind('.') + 1);
  // Only its place still counts, so the weights and the threshold that it needed may be gone.
  if (name.starts_with("observed") && std::ranges::any_of(file.grid.replaced, is_it))
    return {
        .kind = Use::times, .weighted = true, .later = LaterTimes::durations, .is_replaced = true};
  const bool of_model = !spec.key.starts_with("beat") && !spec.key.starts_with("grid.");
  for (const model::ParameterInfo& info : model::find_equation(file.model)->info().parameters) {
    if (of_model && info.name == name) {
      return {Use::parameter, info.unit, info.sign == model::positive};
    }
  }
  const auto is_named = [&](const auto& entry) { return entry.second == name; };
  if (std::ranges::any_of(velocity_names, is_named)) return {Use::parameter, "m/s", true};
  return {by_key.contains(name) ? by_key.at(name) : Use::factors};
}

ArrayPtr read_for(const FieldSpec& spec, Array array, const JobFile& file, const GridSpec& grid,
                  const Reporter& reporter) {
  const Use use = use_of(spec, file);
  const std::optional<double> interval = use.interval ? use.interval : file.time.dt;
  if (use.later && array.later.contains(*use.later)) {
    const LaterReading reading = array.later.at(*use.later);
    if (!reading.points) bad_input("{}", reading.fault);
    array = *reading.points;
    weigh_level(reading.at_other_level, array, file, reporter);
  } else if (use.later && !use.is_replaced) {
    // A result's "repolarisation_20" is that of a beat.
    weigh_level(array.description.in_grid_order ? "" : use.other_level, array, file, reporter);
    for (const Axis& scalar : array.description.scalars) {
      for (const std::string& label : scalar.labels)
        weigh_level(other_level_in(excerpt(label, 200)), array, file, reporter);
    }
  }
  weigh_labels(array, unit_wanted(use), reporter);
  if (use.kind == Use::recording) array = with_clock_as_axis(std::move(array), interval);
  if (use.is_recorded()) array = without_flagged(std::move(array));
  weigh_gaps(use, array, file, reporter);
  if (use.kind == Use::recording) array = without_sample_marks(std::move(array), reporter);
  const bool has_signals = spec.key.ends_with("signals");
  if (has_signals) settle_clock(array, interval);  // They often have 1 kHz.
  array = as_declared(std::move(array), spec, use, interval, grid);
  if (use.kind == Use::times) {
    array = as_times(std::move(array));
    if (is_scattered(array)) {
      reporter.note("its coordinates are no grid's, so its values are read as electrodes");
      return std::make_shared<Array>(map_as_points(array, grid));
    }
    if (!use.weighted) refuse_side_weights(array, "give it as the beat's weights");
  } else if (use.kind == Use::recording) {
    refuse_side_weights(array, "write NaN for what is not to count");
  } else if (use.kind != Use::factors) {
    refuse_flagged(array);  // Weights may carry the flags of their map.
  }
  if (use.is_field()) array = with_axes_as_xyz(std::move(array), use.components(), grid);
  if (use.is_field() && array.affine && !Volume::own_shape(array, use.components())) {
    bad_input("it has the shape {}, where (x, y, z{}) is needed", to_string(array.view.shape),
              use.kind == Use::fibres ? ", 3" : "");
  }
  switch (use.kind) {
    case Use::mask:
    case Use::labels:
      array = as_labels(std::move(array));
      break;
    case Use::parameter:
      array = as_parameter(with_zeros_in_range(std::move(array)), use);
      break;
    case Use::fibres:
      array = with_zeros(std::move(array));
      break;
    case Use::factors:
      array = with_zeros_in_range(std::move(array));
      break;
    case Use::times:
    case Use::positions:
      break;
    case Use::recording:
      weigh_square(array, reporter);
      array = as_recording(std::move(array), use, reporter);
      return with_time_last(std::move(array), interval, "time.trace_interval");
    case Use::wavelet:
      weigh_trace_names(array, {{Point{}}}, spec, file);
      return with_time_last(std::move(array), interval, "wavelet_interval");
    case Use::trace_factors:
      return with_time_last(std::move(array), interval,
                            use.interval ? "time.trace_interval" : "time.dt");
  }
  return std::make_shared<Array>(std::move(array));
}

}  // namespace adhex::formats
