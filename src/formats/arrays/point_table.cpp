// A table of electrodes or receivers becomes rows of x, y, z, and perhaps time and weight.
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "formats/arrays/columns.hpp"
#include "formats/arrays/flags.hpp"
#include "formats/arrays/point_rows.hpp"
#include "formats/arrays/statements.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"
#include "protocol/limits.hpp"

namespace adhex::formats {
namespace {

struct Header {
  Words headings;
  std::size_t first_row = 0;  ///< Of the values.
  bool complete = true;       ///< Whether it heads every column.
  std::size_t title_rows = 0;
};

/// CARTO's list of points, *_car.txt, has a title and no header.
std::optional<Header> carto_header(const Table& table) {
  const Words layout{"",      "",     "id",    "",         "x",       "y",  "z",
                     "alpha", "beta", "gamma", "unipolar", "bipolar", "lat"};
  if (table.size() < 2 || !table[0][0].starts_with("VERSION_")) return std::nullopt;
  if (table[1][0] != "P" || table[1].size() < layout.size()) return std::nullopt;
  return Header{layout, 1, false};
}

/// Takes in a second row of the header that gives the units: "mm", "(s)".
void take_units(const Table& table, Header& header) {
  if (header.first_row == table.size()) return;
  const Words units = table[header.first_row].headings();
  const auto bare = [](const std::string& cell) {
    return is_unit(cell) && !cell_value(cell) ? cell : unit_in_brackets(cell);
  };
  const std::size_t x = point_columns(header.headings).at(Role::x).place;
  if (x >= units.size() || bare(units[x]).empty()) return;
  for (std::size_t i = 0; i < std::min(units.size(), header.headings.size()); ++i) {
    if (cell_value(units[i]) || !unit_in_brackets(header.headings[i]).empty()) continue;
    header.headings[i] += " (" + (bare(units[i]).empty() ? units[i] : bare(units[i])) + ')';
  }
  ++header.first_row;
}

std::optional<Header> find_header(const Table& table) {
  for (std::size_t i = 0; i < std::min(table.size(), most_title_rows); ++i) {
    const auto cells = table[i].cells();
    if (std::ranges::count_if(cells, [](auto cell) { return !cell_value(cell); }) < 2) continue;
    Header header{table[i].headings(), i + 1, true, i};
    if (table.spaced()) header.headings = rejoined(header.headings);
    // 3D Slicer's tables name the axes of RAS, and its lists have more cells than headings.
    const Words ras{"r", "a", "s"};
    if (const auto axes = std::ranges::search(header.headings, ras);
        !axes.empty() && header.headings.front() == "label")
      std::ranges::copy(Words{"x", "y", "z"}, axes.begin());
    if (point_columns(header.headings).empty()) continue;
    if (header.headings.front() == "columns = id") header.complete = false;
    take_units(table, header);
    return header;
  }
  return carto_header(table);
}

/// A heading with the delimiter in it, or a cell too few, would shift the columns after it.
void check_widths(const Table& table, const Header& header, const std::vector<Row>& rows) {
  const auto& headings = header.headings;
  const auto last =
      std::ranges::find_if_not(headings.rbegin(), headings.rend(), &std::string::empty);
  const auto headed = static_cast<std::size_t>(headings.rend() - last);
  // EnSite ends each row with as many detections as it made, and its header with "...".
  const bool open_ended = headed > 0 && *last == "...";
  const auto needed = open_ended ? headed - std::min<std::size_t>(headed, 2) : headed;
  std::optional<Row> widest;
  for (const Row& row : rows) {
    if (row.filled() > headings.size() && !open_ended) {
      bad_input("line {} has more cells than the header; do commas mark its decimals?", row.line);
    }
    if (!widest || row.size() > widest->size() || table.spaced()) widest = row;
    if (table.spaced() && row.size() < needed) break;
  }
  if (widest && widest->size() < needed) {
    bad_input(
        "its header has {} columns, but line {} has {} cells; put a heading of several words in "
        "quotes, and write NaN for a missing value",
        headed, widest->line, widest->size());
  }
}

/// The columns beside those of numbers that say something about a point.
struct SideColumns {
  explicit SideColumns(const Words& headings)
      : name(column_called({"name", "label", "channel", "electrode", "receiver", "id"}, headings)),
        beat(column_called({"beat", "map", "pacing", "pacingsite"}, headings)) {}

  std::optional<std::size_t> name;
  std::optional<std::size_t> beat;
  std::map<std::size_t, FlagSense> flags;  ///< By column. A point counts if all of them say so.
  Words unknown_flags;
};

/// Times of several beats at one place would be fitted as one beat's. Sequential mapping is sound:
/// it has a beat for each point.
class BeatCheck {
 public:
  void add(const Row& row, const std::array<double, 3>& position, std::string_view beat) {
    if (beat.empty() || !std::isfinite(position[0] + position[1] + position[2])) return;
    const std::string_view first = beats_.emplace(position, beat).first->second;
    if (first == beat) return;
    bad_input(
        "line {} has the place of an earlier point, for the beat \"{}\" and not \"{}\"; give each "
        "[[beat]] a table of its own, or if they repeat one beat remove that column",
        row.line, excerpt(beat), excerpt(first));
  }

 private:
  std::map<std::array<double, 3>, std::string_view> beats_;
};

/// As pandas writes an index of names that has none itself.
bool starts_with_names(const Words& headings, const std::vector<Row>& rows) {
  const bool unheaded = headings.front().empty() || headings.front() == "Unnamed: 0";
  return unheaded && std::ranges::any_of(rows, [](const Row& row) { return !cell_value(row[0]); });
}

bool has_role(const Columns& columns, std::size_t place) {
  return std::ranges::any_of(columns, [&](const auto& one) { return one.second.place == place; });
}

/// Only rows with a time have a say in what a column means.
void find_flags(const Words& headings, const std::vector<Row>& rows, const Columns& columns,
                SideColumns& side) {
  for (std::size_t i = 0; i < headings.size() && columns.contains(Role::time); ++i) {
    if (has_role(columns, i) || i == side.name) continue;
    FlagCells cells;
    for (const Row& row : rows) {
      const auto time = cell_value(cell_in(row, columns.at(Role::time).place));
      if (!is_missing_time(time.value_or(0)) && !cells.add(cell_in(row, i))) break;
    }
    if (const auto sense = sense_of_flags(headings[i], cells, headings)) {
      side.flags[i] = *sense;
    } else if (may_be_unknown_flags(headings[i], cells, headings)) {
      side.unknown_flags.push_back(headings[i]);
    }
    if (may_head_weights(headings[i]) && cells.all().size() > 1 && !columns.contains(Role::weight))
      refuse_unclear_weights(headings[i]);
  }
}

/// The columns beside x, y and z, if the points are few enough to be receivers.
std::vector<NameList> side_lists(const Words& headings, const std::vector<Row>& rows,
                                 const Columns& columns, const SideColumns& side) {
  constexpr std::size_t most_lists = 256;
  std::vector<NameList> lists;
  if (rows.size() > limits::receivers_per_beat) return lists;
  for (std::size_t i = 0; i < headings.size(); ++i) {
    if (lists.size() >= most_lists && i != side.name) continue;
    const auto is_here = [&](Role role) { return columns.at(role).place == i; };
    if (std::ranges::any_of(std::array{Role::x, Role::y, Role::z}, is_here)) continue;
    NameList list{headings[i].starts_with("Unnamed: ") ? "" : headings[i], {}, i == side.name};
    for (const Row& row : rows) list.names.emplace_back(cell_in(row, i));
    lists.push_back(std::move(list));
  }
  return lists;
}

std::string note_on_unused(Words headings, const Columns& columns, const SideColumns& side) {
  for (const auto& column : columns) headings[column.second.place].clear();
  if (columns.contains(Role::time)) {
    for (const auto& flag : side.flags) headings[flag.first].clear();
  } else if (side.name) {
    headings[*side.name].clear();
  }
  if (!columns.contains(Role::time)) std::erase_if(headings, may_head_flags);
  std::erase_if(headings, heads_later_times);  // The note serves all keys that read the table.
  std::erase(headings, std::string());
  if (headings.empty()) return {};
  return "columns not used: " + excerpt(fmt::to_string(fmt::join(headings, ", ")), 200);
}

void read_point(const Row& row, const Columns& columns, const SideColumns& side,
                NumberReader& numbers, std::vector<double>& values) {
  const auto allows = [&](const auto& flag) {
    const std::string_view cell = cell_in(row, flag.first);
    if (const auto keeps = flag_keeps(cell, flag.second)) return *keeps;
    bad_input(
        "line {}, column {}: \"{}\" does not say whether the point is valid; write 1 or 0, or "
        "remove that column",
        row.line, flag.first + 1, excerpt(cell));
  };
  for (const auto& [role, column] : columns) {
    const double value = numbers.read(row, column.place);
    const bool no_time =
        role == Role::time && (is_missing_time(value) || !std::ranges::all_of(side.flags, allows));
    values.push_back(no_time ? NAN : column.to_mm_or_ms(value));
  }
}

/// What a mapping system lists for each point, and often with one figure for all.
bool is_of_catheter(const std::string& word) {
  static const Words words{"cl", "bcl", "pcl", "tcl", "cycle", "woi", "impedance", "radius"};
  return std::ranges::count(words, word) > 0;
}

/// The rows above its header, the remarks among and beside its points, and each column that may be
/// a setting: one under a statement's key, or with one figure or one unit for all points.
std::string title_of(const Table& table, const Header& header, const Columns& columns,
                     const SideColumns& side, const std::vector<Row>& rows) {
  std::string title = notes_among(rows, columns);
  for (std::size_t i = 0; i < table.size(); ++i) {
    const bool is_remark =
        i >= header.first_row && table.has_remarks() && table[i].is_remark() &&
        !parse_number(
            replaced(std::string(cell_in(table[i], columns.at(Role::y).place)), ",", "."));
    const bool is_header = std::ranges::equal(table[i].cells(), table[header.title_rows].cells());
    if (i < header.title_rows || (is_remark && !is_header)) title += table[i].joined();
  }
  for (std::size_t i = 0; i < header.headings.size(); ++i) {
    const std::string cell(cell_in(rows.front(), i));
    const auto is_same = [&](const Row& row) { return cell_in(row, i) == cell; };
    const bool is_same_in_all = std::ranges::all_of(rows, is_same);
    const std::string line = header.headings[i] + " = " + (is_same_in_all ? cell : "...");
    const std::string& heading = header.headings[i];
    if (role_of_heading(heading) || side.flags.contains(i) || i == side.name || i == side.beat)
      continue;
    const auto is_filled = [&](const Row& row) { return !cell_in(row, i).empty(); };
    if (header.complete && (heading.empty() || heading.starts_with("Unnamed: ")) &&
        !std::ranges::all_of(rows, is_filled)) {
      for (const Row& row : rows | std::views::filter(is_filled))
        title += row.part(i, i + 1).joined();
    }
    const Words words = words_of_name(heading);
    const bool is_described =
        std::ranges::all_of(words, describes_points) || std::ranges::any_of(words, is_of_catheter);
    const double figure = cell_value(cell).value_or(0);
    const auto states = [](const std::string& text) {
      return read_statement(text).kind >= Statement::units;
    };
    const bool is_setting =
        (!is_described && rows.size() > 2 && std::abs(figure) > 0 && figure != 1) ||
        (cell.size() > 1 && (states("unit " + cell) || states("frame " + cell))) ||
        !hints_in(cell).empty();
    if (is_key_of_statement(heading) || (is_same_in_all && is_setting)) title += line + '\n';
  }
  return title;
}

bool names_other_level(const std::string& heading) {
  return std::ranges::any_of(words_of_name(heading), [](const std::string& word) {
    return word.size() == 2 && is_numeral(word) && word != "90";
  });
}

Array read_points(const Table& table, const Header& header) {
  const Columns columns = point_columns(header.headings);
  if (columns.empty()) bad_input("line {} has an unknown unit", table[header.first_row - 1].line);
  SideColumns side(header.headings);
  const std::vector<Row> rows = rows_of_points(table, header.first_row, columns, side.name);
  if (header.complete) check_widths(table, header, rows);
  if (!side.name && header.complete && starts_with_names(header.headings, rows)) side.name = 0;
  find_flags(header.headings, rows, columns, side);
  NumberReader numbers;
  BeatCheck beats;
  std::vector<double> values;
  for (const Row& row : rows) {
    const std::size_t at = values.size();
    read_point(row, columns, side, numbers, values);
    if (columns.contains(Role::time) && !std::isnan(values[at + 3])) {
      beats.add(row, {values[at], values[at + 1], values[at + 2]}, cell_in(row, side.beat));
    }
  }
  if (table.has_remarks()) numbers.finish();  // One in memory has no separators either.
  Array array = matrix_of(std::move(values), columns.size());
  array.electrodes = true;
  array.gaps.unknown_flags = side.unknown_flags;
  array.gaps.text_under_header = rows.front().line != table[header.title_rows + 1].line;
  array.title = title_of(table, header, columns, side, rows);
  for (const auto& [role, column] : columns) {
    array.unit_changes.push_back(column.to_mm_or_ms);
    array.column_units.push_back(column.unit);
  }
  array.lists = side_lists(header.headings, rows, columns, side);
  array.note = note_on_unused(header.headings, columns, side);
  return array;
}

}  // namespace

// A fault in a column of later times matters only to the key that takes those.
std::optional<Array> points_in(const Table& table) {
  const auto found = find_header(table);
  if (!found) return std::nullopt;
  Array array = read_points(table, *found);
  for (const LaterTimes times : all_later_times) {
    try {
      const auto headings = headings_for(times, found->headings);
      if (!headings) continue;
      Header other = *found;
      other.headings = *headings;
      array.later[times].points = std::make_shared<Array>(read_points(table, other));
      const std::string& heading = found->headings[point_columns(*headings).at(Role::time).place];
      if (names_other_level(heading)) array.later[times].at_other_level = heading;
    } catch (const Failure& failure) {
      array.later[times].fault = failure.what();
    }
  }
  return array;
}

Array in_each_reading(Array array, const std::function<Array(Array)>& change) {
  for (auto& [times, reading] : array.later) {
    if (reading.points) reading.points = std::make_shared<Array>(change(*reading.points));
  }
  return change(std::move(array));
}

}  // namespace adhex::formats
