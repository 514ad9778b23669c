// A table of electrodes or receivers becomes rows of x, y, z, and perhaps time and weight.
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "formats/arrays/columns.hpp"
#include "formats/arrays/point_rows.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"
#include "protocol/limits.hpp"

namespace adhex::formats {
namespace {

using Words = std::vector<std::string>;

struct Header {
  Words headings;
  std::size_t first_row = 0;  ///< Of the values.
  bool complete = true;       ///< Whether it heads every column.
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
    Header header{table[i].headings(), i + 1};
    if (table.spaced()) header.headings = rejoined(header.headings);
    if (point_columns(header.headings).empty()) continue;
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
  std::optional<Row> widest;
  for (const Row& row : rows) {
    if (row.filled() > headings.size()) {
      bad_input("line {} has more cells than the header; do commas mark its decimals?", row.line);
    }
    if (!widest || row.size() > widest->size() || table.spaced()) widest = row;
    if (table.spaced() && row.size() < headed) break;
  }
  if (widest && widest->size() < headed) {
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
        beat(column_called({"beat", "map", "pacing", "pacingsite"}, headings)) {
    for (std::size_t i = 0; i < headings.size(); ++i) {
      if (heads_flags(headings[i])) flags.push_back(i);
    }
  }

  std::optional<std::size_t> name;
  std::optional<std::size_t> beat;
  std::vector<std::size_t> flags;  ///< A point counts if all of them say so.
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

/// The unused columns that have another text or whole number in each row, and the pairs that
/// do so together, as a catheter's name and a pole's number.
std::vector<Words> other_names(const Words& headings, const std::vector<Row>& rows,
                               const Columns& columns, const SideColumns& side) {
  const auto are_different = [](const Words& names) {
    return std::set(names.begin(), names.end()).size() == names.size();
  };
  constexpr std::size_t most_groups = 16;
  std::vector<Words> found;
  std::vector<Words> groups;
  for (std::size_t i = 0; i < headings.size() && rows.size() <= limits::receivers_per_beat; ++i) {
    const auto is_here = [i](const auto& column) { return column.second.place == i; };
    if (std::ranges::any_of(columns, is_here)) continue;
    Words names;
    for (const Row& row : rows) {
      const std::string_view cell = cell_in(row, i);
      const double number = parse_number(cell).value_or(0);
      if (cell.empty() || number > std::floor(number)) break;
      names.emplace_back(cell);
    }
    if (names.size() != rows.size()) continue;
    if (are_different(names)) {
      if (i != side.name) found.push_back(std::move(names));
    } else if (groups.size() < most_groups) {
      groups.push_back(std::move(names));
    }
  }
  std::ranges::stable_partition(groups, [](const Words& names) { return !parse_number(names[0]); });
  for (auto first = groups.begin(); first != groups.end(); ++first) {
    for (auto second = first + 1; second != groups.end(); ++second) {
      Words pairs = *first;
      for (std::size_t row = 0; row < pairs.size(); ++row) pairs[row] += ' ' + (*second)[row];
      if (are_different(pairs)) found.push_back(std::move(pairs));
    }
  }
  return found;
}

std::string note_on_unused(Words headings, const Columns& columns, const SideColumns& side) {
  for (const auto& column : columns) headings[column.second.place].clear();
  if (columns.contains(Role::time)) {
    for (const std::size_t flag : side.flags) headings[flag].clear();
  } else if (side.name) {
    headings[*side.name].clear();
  }
  std::erase(headings, std::string());
  if (headings.empty()) return {};
  return "columns not used: " + excerpt(fmt::to_string(fmt::join(headings, ", ")), 200);
}

void read_point(const Row& row, const Columns& columns, const SideColumns& side,
                NumberReader& numbers, std::vector<double>& values) {
  const auto allows = [&](std::size_t flag) { return is_flagged_true(row, flag); };
  for (const auto& [role, column] : columns) {
    const double value = numbers.read(row, column.place);
    const bool no_time =
        role == Role::time && (is_missing_time(value) || !std::ranges::all_of(side.flags, allows));
    values.push_back(no_time ? NAN : column.to_mm_or_ms(value));
  }
}

}  // namespace

std::optional<Array> points_in(const Table& table) {
  const auto header = find_header(table);
  if (!header) return std::nullopt;
  const Columns columns = point_columns(header->headings);
  if (columns.empty()) bad_input("line {} has an unknown unit", table[header->first_row - 1].line);
  SideColumns side(header->headings);
  const std::vector<Row> rows = rows_of_points(table, header->first_row, columns, side.name);
  if (header->complete) check_widths(table, *header, rows);
  if (!side.name && header->complete && starts_with_names(header->headings, rows)) side.name = 0;
  // A column that nobody filled in says nothing.
  std::erase_if(side.flags, [&](std::size_t flag) {
    return std::ranges::all_of(rows, [&](const Row& row) {
      return std::isnan(cell_value(cell_in(row, flag)).value_or(0)) && cell_in(row, flag) != "-";
    });
  });
  NumberReader numbers;
  BeatCheck beats;
  std::vector<double> values;
  Words names;
  for (const Row& row : rows) {
    const std::size_t at = values.size();
    read_point(row, columns, side, numbers, values);
    if (columns.contains(Role::time) && !std::isnan(values[at + 3])) {
      beats.add(row, {values[at], values[at + 1], values[at + 2]}, cell_in(row, side.beat));
    }
    if (side.name) names.emplace_back(cell_in(row, side.name));
  }
  Array array = matrix_of(std::move(values), columns.size());
  array.electrodes = true;
  for (const auto& column : columns) array.unit_changes.push_back(column.second.to_mm_or_ms);
  array.row_names = std::move(names);
  array.other_names = other_names(header->headings, rows, columns, side);
  array.note = note_on_unused(header->headings, columns, side);
  return array;
}

}  // namespace adhex::formats
