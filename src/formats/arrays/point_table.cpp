// A table of electrodes or receivers becomes rows of x, y, z, and perhaps time and weight.
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "formats/arrays/columns.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"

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

bool holds_values(const Row& row) { return !row.blank() && !row.is_remark(); }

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
void check_widths(const Table& table, const Header& header) {
  const auto& headings = header.headings;
  const auto last =
      std::ranges::find_if_not(headings.rbegin(), headings.rend(), &std::string::empty);
  const auto headed = static_cast<std::size_t>(headings.rend() - last);
  std::optional<Row> widest;
  for (const Row row : table.rows(header.first_row) | std::views::filter(holds_values)) {
    if (std::ranges::equal(row.cells(), table[header.first_row - 1].cells())) continue;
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

std::string note_on_unused(Words headings, const Columns& columns) {
  for (const auto& column : columns) headings[column.second.place].clear();
  if (const auto named = column_of_names(headings); named && !columns.contains(Role::time)) {
    headings[*named].clear();
  }
  std::erase(headings, std::string());
  if (headings.empty()) return {};
  return "columns not used: " + excerpt(fmt::to_string(fmt::join(headings, ", ")), 200);
}

}  // namespace

std::optional<Array> points_in(const Table& table) {
  const auto header = find_header(table);
  if (!header) return std::nullopt;
  const Columns columns = point_columns(header->headings);
  if (columns.empty()) bad_input("line {} has an unknown unit", table[header->first_row - 1].line);
  if (header->complete) check_widths(table, *header);
  const auto named = column_of_names(header->headings);
  NumberReader numbers;
  std::vector<double> values;
  Words names;
  for (const Row row : table.rows(header->first_row) | std::views::filter(holds_values)) {
    if (std::ranges::equal(row.cells(), table[header->first_row - 1].cells())) continue;
    if (values.size() == most_electrodes * columns.size()) {
      bad_input("it is past the limit of {} electrodes", most_electrodes);
    }
    for (const auto& [role, column] : columns) {
      const double value = numbers.read(row, column.place);
      values.push_back(role == Role::time && is_missing_time(value) ? NAN
                                                                    : column.to_mm_or_ms(value));
    }
    if (named) names.emplace_back(*named < row.size() ? row[*named] : "");
  }
  Array array = matrix_of(std::move(values), columns.size());
  array.electrodes = true;
  array.row_names = std::move(names);
  array.note = note_on_unused(header->headings, columns);
  return array;
}

}  // namespace adhex::formats
