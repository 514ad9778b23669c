#include "formats/inputs/declaration.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <regex>
#include <set>

#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/flags.hpp"
#include "formats/arrays/options.hpp"
#include "formats/arrays/statements.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/inputs/headings.hpp"
#include "formats/inputs/hearing.hpp"
#include "formats/inputs/name_matches.hpp"
#include "formats/inputs/recording_header.hpp"
#include "formats/inputs/sample_values.hpp"
#include "formats/inputs/side_values.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

std::vector<NameList> all_names(const Array& array) {
  std::vector<NameList> lists;
  for (std::size_t axis = 0; axis < array.view.shape.size(); ++axis)
    std::ranges::move(lists_along(array, axis), std::back_inserter(lists));
  return lists;
}

/// Its own, or the one that all its names have, as in "V1_uV".
std::string own_unit(const Array& array) {
  const std::string& own = array.description.unit;
  if (!own.empty()) return as_voltage_unit(own).empty() ? own : as_voltage_unit(own);
  for (const NameList& list : all_names(array)) {
    std::set<std::string> units;
    for (const std::string& name : list.names) units.insert(voltage_unit_in(name));
    if (units == std::set<std::string>{""}) continue;
    return units.size() == 1 ? *units.begin() : fmt::to_string(fmt::join(list.names, ", "));
  }
  return {};
}

/// One that all traces share is a statement, and so is one under a statement's name. A lone text
/// is the label by which they were selected.
void hear_coordinate(Hearing& hearing, const Axis& side) {
  if (!axis_meaning(side.name).empty() || may_head_flags(side.name) || may_head_weights(side.name))
    return;
  const NameList all{"", side.labels.empty() ? as_names(side.coordinates) : side.labels};
  if (all.names.empty() || side.name.empty()) return;
  if (is_key_of_statement(side.name) ||
      (is_constant(all) && side.labels.size() != 1 && all.names.front() != "0"))
    hearing.hear(side.name + " = " + (is_constant(all) ? all.names.front() : "..."));
}

/// Applies the frame, and the unit if `has_unit`, to the coordinates x, y and z that it has.
/// Negating only one of x and y would mirror it.
void place_coordinates(Hearing& hearing, Description& description, bool has_unit) {
  std::vector<Axis*> lines;
  for (auto* axes : {&description.axes, &description.scalars}) {
    for (Axis& axis : *axes) {
      lines.push_back(&axis);
      for (Axis& side : axis.beside) lines.push_back(&side);
    }
  }
  std::erase_if(lines,
                [](Axis* one) { return !spatial_axis(one->name) || one->coordinates.empty(); });
  std::map<int, std::string> units;
  for (const Axis* line : lines) units[*spatial_axis(line->name)] = line->unit;
  for (const Mesh& mesh : description.meshes) {
    if (const auto slot = spatial_axis(mesh.name)) units[*slot] = mesh.values->description.unit;
  }
  if (units.empty()) return;
  const std::string unit = has_unit ? hearing.unit("unit", "mm", units.begin()->second) : "";
  const bool is_turned = hearing.is_turned();
  if (is_turned && !(units.contains(0) && units.contains(1)))
    bad_input("it needs the coordinates x and y to be turned from LPS");
  const auto negated = [](double place) { return 0 - place; };
  // One coordinate's own unit says nothing of another's.
  const bool fills_units =
      has_unit && (units.begin()->second.empty() || !hearing.take("unit").empty());
  for (Axis* line : lines) {
    if (line->unit.empty() && fills_units) line->unit = unit;
    if (is_turned && spatial_axis(line->name) != 2)
      std::ranges::transform(line->coordinates, line->coordinates.begin(), negated);
  }
  for (Mesh& mesh : description.meshes) {
    const auto slot = spatial_axis(mesh.name);
    Array places = is_turned && slot && slot != 2 ? converted(*mesh.values, negated) : *mesh.values;
    if (slot && places.description.unit.empty() && fills_units) places.description.unit = unit;
    mesh.values = std::make_shared<Array>(std::move(places));
  }
}

/// Returns its unit. Whole numbers with no stated unit count the samples if a rate is given.
std::string hear_waveforms(Hearing& hearing, Array& array, const Use& use,
                           std::optional<double> interval) {
  for (const Axis& scalar : array.description.scalars) hear_coordinate(hearing, scalar);
  for (const Axis& axis : array.description.axes) {
    for (const Axis& side : axis.beside) hear_coordinate(hearing, side);
  }
  const auto clock = std::ranges::find_if(array.description.axes, [](const Axis& axis) {
    return is_time_axis(axis.name) && axis.coordinates.size() > 1;
  });
  const bool has_times = clock != array.description.axes.end();
  const bool may_count = has_times && may_count_samples(*clock);
  const double stride = may_count ? clock->coordinates[1] - clock->coordinates[0] : 1;
  const char* key = use.kind == Use::wavelet ? "wavelet_interval" : "time.trace_interval";
  if (hearing.rate(interval, has_times && !may_count, stride, key) && may_count && stride == 1)
    clock->unit.clear();
  hearing.add_unknown_if([](const Statement& statement) {
    return std::ranges::any_of(statement.words,
                               [](auto& unit) { return find_unit_change(unit, "ms").has_value(); });
  });
  hearing.need("gain", "1");
  if (use.kind == Use::wavelet) return array.description.unit;
  hearing.take("order");  // rows_of_receivers() obeys it.
  if (use.unit == "mV") return hearing.unit("unit", "mV", own_unit(array));
  const std::string given = hearing.take("unit");  // A note says that nothing is converted.
  return given.empty() ? array.description.unit : given;
}

Array waveforms_as_declared(Array array, const FieldSpec& spec, const Use& use,
                            std::optional<double> interval) {
  Hearing hearing(array, spec);
  const std::string unit = hear_waveforms(hearing, array, use, interval);
  place_coordinates(hearing, array.description, false);
  hearing.waive("frame");
  const auto scale = hearing.scale();
  if (hearing.take("skip").empty() && starts_with_settings(array, scale)) {
    hearing.need("skip", "0");
    hearing.refuse(
        "its first rows stand apart from the others; skip them if they hold counts or settings");
  }
  if (use.is_absolute && (unit.empty() || unit == "mV") && array.given_unit.empty() &&
      !array.declared.contains("unit") && !array.declared.contains("gain")) {
    if (const auto finding = unlike_millivolts(array)) hearing.add_finding(*finding);
  }
  hearing.close();
  if (scale) array = converted(std::move(array), scale);
  array.description.unit = unit;
  return array;
}

Array map_as_declared(Array array, const FieldSpec& spec, const Use& use) {
  Hearing hearing(array, spec);
  const std::string unit = hearing.unit("time_unit", "ms", array.description.unit);
  if (unit.empty()) hearing.doubt_frames();
  hearing.need("gain", "1");
  place_coordinates(hearing, array.description, true);
  if (!is_scattered(array)) {
    for (const char* key : {"unit", "frame"}) hearing.waive(key);
  }
  if (use.later) hearing.take("level");  // read_for() has weighed it.
  const auto scale = hearing.scale();
  hearing.close();
  if (scale) {
    array = converted(std::move(array),
                      [scale](double time) { return is_missing_time(time) ? NAN : scale(time); });
  }
  array.description.unit = unit;
  return array;
}

/// A column whose heading has a unit is in mm or ms already.
Array points_as_declared(Array array, const FieldSpec& spec, const Use& use) {
  const bool has_times = use.kind == Use::times;
  const Words headings = array.headings;
  array = *in_order_of_axes(std::make_shared<Array>(std::move(array)));
  Hearing hearing(array, spec);
  for (const NameList& row : array.lists) {
    if (array.electrodes || row.names.size() != 3 || holds_numbers(row) ||
        std::ranges::all_of(row.names, is_unit))
      continue;
    std::string text = fmt::to_string(fmt::join(row.names, " "));
    if (row.names == headings && array.headings.empty()) {  // What tells them apart has been used.
      static const std::regex numbering("^(var|col|column|dim|axis|coord)[ _]?(?![a-z])",
                                        std::regex::icase);
      text = excerpt(headings[0], 200);
      text.erase(std::min(lowercase(text).find(differing_parts(headings)[0]), text.size()), 1);
      text = std::regex_replace(text, numbering, "");
    }
    hearing.hear(text);
  }
  Words own = array.column_units;
  // One unit for positions and times belongs to those that it suits.
  const std::string& common = array.description.unit;
  const bool is_of_times = has_times && !common.empty() && find_unit_change(common, "ms");
  own.resize(std::max<std::size_t>(own.size(), 3), is_of_times ? "" : common);
  own.resize(4, is_of_times || !find_unit_change(common, "mm") ? common : "");
  std::array<UnitChange, 4> changes{};
  const auto hear = [&](const char* key, const char* wanted, std::size_t first, std::size_t end) {
    const auto known = std::find_if(&own[first], &own[end - 1], [](auto& u) { return !u.empty(); });
    const std::string unit = hearing.unit(key, wanted, *known);
    for (std::size_t i = first; i < end; ++i) {
      if (!array.electrodes || own[i].empty()) changes[i] = unit_change(unit, wanted);
    }
    return unit;
  };
  hear("unit", "mm", 0, 3);
  if (has_times && hear("time_unit", "ms", 3, 4).empty()) hearing.doubt_frames();
  const double sign = hearing.is_turned() ? -1 : 1;
  const auto scale = has_times ? hearing.scale() : nullptr;
  hearing.take("skip");  // with_options() has obeyed it.
  if (use.later) hearing.take("level");
  // Receivers may share a table of times, and its description.
  if (array.view.shape[1] > 3 || !array.later.empty()) hearing.take("time_unit");
  hearing.close();
  const auto is_none = [](const UnitChange& change) { return change(1) == 1; };
  array.description.unit.clear();
  if (sign > 0 && !scale && std::ranges::all_of(changes, is_none)) return array;

  if (const ArrayPtr tight = array.trimmed) array = *tight;
  const std::size_t width = array.view.shape[1];
  std::vector<double> values = all_values(array);
  array.unit_changes.resize(width);
  for (std::size_t column = 0; column < (has_times ? 4U : 3U); ++column) {
    const UnitChange before = array.unit_changes[column];
    if (!is_none(changes[column])) array.unit_changes[column] = changes[column];
    for (std::size_t i = column; i < values.size(); i += width) {
      double& value = values[i];
      if (column == 3 && is_missing_time(value)) value = NAN;
      if (column == 3 && scale) value = before(scale(value / before(1)));
      value = (column < 2 ? sign : 1) * changes[column](value);
    }
  }
  array.view = matrix_of(std::move(values), width).view;
  array.convert = nullptr;
  return array;
}

/// Whether it is rows of x, y, z and time, and no map.
bool lists_times(const Array& array, const FieldSpec& spec, const GridSpec& grid) {
  const Shape& shape = (array.trimmed ? *array.trimmed : array).view.shape;
  if (array.electrodes) return true;
  const auto is_place = [](const Axis& axis) { return spatial_axis(axis.name).has_value(); };
  if (shape.size() != 2 || shape[1] < 4 || shape[1] > 5 || array.affine || is_scattered(array) ||
      std::ranges::any_of(array.description.axes, is_place))
    return false;
  Shape cells = grid.shape ? Shape(grid.shape->begin(), grid.shape->end()) : Shape();
  std::erase(cells, 1);
  return cells != array.view.shape || spec.key.ends_with("electrodes");
}

std::set<std::string> figures_in_all(const NameList& list) {
  std::set<std::string> figures;
  for (const std::string& word : words_of_name(list.names.front())) {
    const auto has_it = [&](auto& name) {
      return std::ranges::count(words_of_name(name), word) > 0;
    };
    if (is_numeral(word) && list.names.size() > 1 && std::ranges::all_of(list.names, has_it))
      figures.insert(word);
  }
  return figures;
}

/// The words of a list of names that say something else than which receiver each one is.
Words further_words(const NameList& list, const std::set<std::string>& known) {
  Words words = words_of_name(lowercase(list.names.front()));
  bool has_own_word = false;  // Whether a word that is no number tells the names apart.
  for (const std::string& name : list.names) {
    const Words its = words_of_name(lowercase(name));
    if (!list.main) words.insert(words.end(), its.begin(), its.end());
    has_own_word |= 0 < std::erase_if(words, [&](const std::string& word) {
                      return list.main && !is_numeral(word) && std::ranges::count(its, word) == 0;
                    });
  }
  const auto is_known = [&](const std::string& word) { return known.contains(word); };
  const auto is_their_stem = [&](auto& word) { return !is_numeral(word) && is_known(word); };
  const bool needs_stem = list.main && !has_own_word && std::ranges::none_of(words, is_their_stem);
  std::erase_if(words, [&](const std::string& word) {
    return is_known(word) || is_plain_word(word) || (is_numeral(word) && list.main) ||
           !voltage_unit_in(word).empty() || known.contains(in_brackets(word));
  });
  if (needs_stem && !words.empty()) words.erase(words.begin());
  return words;
}

}  // namespace

std::string voltage_unit_in(const std::string& name) {
  static const std::regex figures(R"(^\d+)");
  for (const std::string& token : tokens_of(name)) {
    const std::string unit = as_voltage_unit(std::regex_replace(token, figures, ""));
    if (!unit.empty() && unit != "V" && token != "MV") return unit;  // That is the mitral valve.
  }
  return {};
}

std::string unit_of_recording(const Array& array) {
  if (array.declared.contains("time_unit")) return array.declared.at("time_unit");
  const auto declared = array.declared.find("unit");
  if (declared != array.declared.end()) return declared->second;
  const std::string own = array.electrodes ? "" : own_unit(array);
  return find_unit_change(own, "mV") ? Hearing(array, {"", "<>"}).unit("unit", "mV", own) : own;
}

Array as_declared(Array array, const FieldSpec& spec, const Use& use,
                  std::optional<double> interval, const GridSpec& grid) {
  if (use.kind == Use::recording || use.kind == Use::wavelet)
    return waveforms_as_declared(std::move(array), spec, use, interval);
  const Shape& shape = (array.trimmed ? *array.trimmed : array).view.shape;
  if (use.kind == Use::positions && shape.size() == 2 && shape[1] >= 3)
    return points_as_declared(std::move(array), spec, use);
  if (use.kind == Use::times && lists_times(array, spec, grid))
    return shape[1] > 3 ? points_as_declared(std::move(array), spec, use) : array;
  if (use.kind == Use::times) return map_as_declared(std::move(array), spec, use);
  if (!array.declared.empty()) bad_input("only a recording or a table of points is described");
  if (use.kind == Use::parameter && array.description.unit.empty())
    array.description.unit = Hearing(array, spec).unit_of_field(use.unit);
  return array;
}

void weigh_trace_names(Array array, const ListedReceivers& receivers, const FieldSpec& spec,
                       const JobFile& file) {
  const Use use = use_of(spec, file);
  std::set<std::string> known;
  const auto learn = [&](const std::string& name) {
    for (const std::string& word : words_of_name(lowercase(name))) known.insert(word);
  };
  learn(array.description.unit);
  std::set<std::string> known_figures;
  for (const NameList& column : receivers.columns) {
    learn(column.heading);
    known_figures.merge(figures_in_all(column));
    std::ranges::for_each(column.names, learn);
  }
  Hearing hearing(array, spec);
  hear_waveforms(hearing, array, use, use.interval ? use.interval : file.time.dt);
  constexpr double most_volts = 0.2;  // More than any membrane has.
  const auto is_large = [](double value) { return std::abs(value) > most_volts; };
  const auto ends_with_v = [](const std::string& name) {
    return name.size() > 2 && name.ends_with('V') && tokens_of(name).back() == "V";
  };
  const auto is_setting = [](const std::string& cell) {
    return cell.find_first_of("=:") != std::string::npos || parse_number(cell);
  };
  const auto has_figure = [](auto& cell) {
    return std::ranges::any_of(words_of_name(cell), is_numeral);
  };
  const bool lacks_unit = use.unit == "mV" && array.description.unit.empty();
  std::vector<NameList> lists = all_names(array);
  for (const Axis& scalar : array.description.scalars) {
    if (scalar.name == "name") lists.push_back({scalar.name, scalar.labels, true});  // A Series'.
  }
  std::erase_if(lists, [&](auto& list) { return list.names.size() != receivers.positions.size(); });
  std::set<const NameList*> matched;
  for (const NameMatch& match : find_matches(receivers.columns, lists)) {
    if (match.certainty != Certainty::weak)
      matched.insert(match.traces.begin(), match.traces.end());
  }
  for (const NameList& list : lists) {
    const Words& names = list.names;
    const bool is_row = list.heading.empty() && array.description.axes.empty();
    if (!list.main && !is_row) continue;
    const auto is_any_unit = [](const std::string& cell) { return is_unit(cell) || cell == "-"; };
    if (holds_numbers(list) || (!list.main && std::ranges::all_of(names, is_any_unit))) continue;
    // A title may happen to have a cell for each column, as "Rate: 500" has for two.
    const auto settings = std::ranges::count_if(names, is_setting);
    const bool is_title = names.size() <= 4 && settings > 0 &&
                          (settings < std::ssize(names) || names.size() <= 2) &&
                          !further_words({"", names}, known).empty();
    const bool may_be_volts = lacks_unit && std::ranges::all_of(names, ends_with_v) &&
                              std::ranges::none_of(all_values(array), is_large);
    // As in "A_10uV" and "A*100".
    const bool has_factor = !std::ranges::includes(known_figures, figures_in_all(list));
    // Once a list names the receivers, another that tells the traces apart may only count them.
    const bool is_spare =
        is_row && !matched.empty() && !matched.contains(&list) && !is_constant(list) &&
        (list.main || std::ranges::any_of(names, has_figure)) && (!count_up(names) || settings > 0);
    if (is_title || may_be_volts || has_factor || is_spare || !further_words(list, known).empty())
      hearing.add_unknown(fmt::to_string(fmt::join(names, ", ")));
  }
  hearing.refuse_unknown();
}

}  // namespace adhex::formats
