// A table of a map or of traces. A row that is added or dropped shifts all later ones, so a line
// that may or may not be a row is reported in Gaps::unsure_row.
#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "formats/arrays/columns.hpp"
#include "formats/arrays/statements.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// The part of a table that holds values. Remarks among them are passed over.
struct Body {
  const Table& table;
  std::size_t first_row = 0;
  std::size_t first_column = 0;
  std::optional<Row> numeric_header;

  auto rows() const {
    return table.rows(first_row) | std::views::filter([](Row row) { return !row.is_remark(); }) |
           std::views::transform([skip = first_column](Row row) { return row.part(skip); });
  }
};

std::size_t names_in(const Row& row) {
  return std::ranges::count_if(row.cells(), [](auto cell) { return !cell_value(cell); });
}

std::size_t numbers_in(const Row& row) {
  return std::ranges::count_if(
      row.cells(), [](auto cell) { return !std::isnan(cell_value(cell).value_or(NAN)); });
}

/// A title or a header. One odd cell among numbers is a mistake in the data, not a title.
bool is_text(const Row& row) {
  const std::size_t filled = row.size() - std::ranges::count(row.cells(), "");
  return row.is_remark() || 2 * names_in(row) >= filled;
}

/// Whether the cells are 0, 1, 2, ... or 1, 2, 3, ...
bool counts_up(auto cells) {
  std::size_t count = 0;
  std::size_t first = 0;
  for (const std::string_view cell : cells) {
    if (count == 0 && cell == "1") first = 1;
    if (cell != std::to_string(first + count++)) return false;
  }
  return count >= 3;
}

bool is_whole_number(std::string_view cell) {
  return !cell.empty() && cell.find_first_not_of("0123456789") == std::string_view::npos;
}

bool are_different_whole_numbers(auto cells) {
  std::set<std::string_view> seen;
  return std::ranges::all_of(cells, [&](std::string_view cell) {
    return is_whole_number(cell) && seen.insert(cell).second;
  });
}

bool rows_are_numbered(const Body& body) {
  return counts_up(body.rows() | std::views::transform([](Row row) { return row[0]; }));
}

/// pandas numbers the rows by default, under an empty corner, and the columns that have no names.
void drop_numbering(Body& body) {
  const Row top = body.table[body.first_row];
  const Body rest{body.table, body.first_row + 1};
  if (top.size() > 1 && top[0].empty() && rows_are_numbered(rest) &&
      (are_different_whole_numbers(top.part(1).cells()) || top[1] == "0")) {
    body.numeric_header = top.part(1);
    ++body.first_row;
  } else if (body.first_row == 0 || !body.table[body.first_row - 1][0].empty() ||
             body.table[body.first_row - 1].size() != top.size() || !rows_are_numbered(body)) {
    if (rest.first_row < body.table.size() && (top.size() > 5 || top[0] == "0") &&
        counts_up(top.cells()) && !counts_up(body.table[rest.first_row].cells())) {
      bad_input("line {} may number the columns: remove it, or if it holds values write 1 as 1.0",
                top.line);
    }
    return;
  }
  body.first_column = 1;
}

/// Whether there are three numbers or more, and each is as far from the one before.
bool evenly_spaced(auto cells) {
  std::size_t count = 0;
  double last = 0;
  double step = 0;
  for (const std::string_view cell : cells) {
    const double value = cell_value(cell).value_or(NAN);
    if (++count == 2) step = value - last;
    if (count >= 2 && !(std::abs(value - last - step) < 0.02 * std::abs(step))) return false;
    last = value;
  }
  return count >= 3;
}

/// A pivoted table has them along two edges, where they would pass for values.
void refuse_coordinates(const Body& body) {
  const Row top = body.table[body.first_row];
  const Body rest{body.table, body.first_row + 1};
  if (body.first_column == 0 && top[0].empty() && evenly_spaced(top.part(1).cells()) &&
      evenly_spaced(rest.rows() | std::views::transform([](Row row) { return row[0]; }))) {
    bad_input(
        "line {} and the first column may hold coordinates: remove them, or if they hold values "
        "write NaN in the corner",
        top.line);
  }
}

/// In a table of one column an empty cell is an empty line, unless every row is followed by one.
bool empty_lines_are_cells(const Body& body) {
  const Table& table = body.table;
  if (body.first_column > 0 || table[body.first_row].size() != 1) return false;
  for (std::size_t i = body.first_row + 1; i < table.size(); ++i) {
    if (table[i].line == table[i - 1].line + 1) return true;
  }
  return false;
}

Array whole_matrix(const Body& body) {
  const Table& table = body.table;
  const bool by_lines = empty_lines_are_cells(body);
  const std::size_t width = table[body.first_row].size() - body.first_column;
  NumberReader numbers;
  std::vector<double> values;
  values.reserve(by_lines ? table[table.size() - 1].line
                          : std::ranges::distance(body.rows()) * width);
  for (std::size_t i = body.first_row; i < table.size(); ++i) {
    if (by_lines && i > body.first_row) {
      values.resize(values.size() + table[i].line - table[i - 1].line - 1, NAN);
    }
    for (std::size_t column = 0; column < width && !table[i].is_remark(); ++column) {
      values.push_back(numbers.read(table[i], body.first_column + column));
    }
  }
  return matrix_of(std::move(values), width);
}

/// Without blank rows, and without blank columns at either side.
Array tight_matrix(const Body& body) {
  auto rows = body.rows() | std::views::filter([](Row row) { return !row.blank(); });
  std::size_t first = SIZE_MAX;
  std::size_t end = 0;
  for (const Row row : rows) {
    const auto cells = row.cells();
    const auto filled = std::ranges::find_if(cells, [](auto cell) { return !cell.empty(); });
    first = std::min<std::size_t>(first, filled - cells.begin());
    end = std::max(end, row.filled());
  }
  if (end == 0) bad_input("it holds no row of numbers");
  const Row top = rows.front().part(first, end);
  NumberReader numbers;
  std::vector<double> values;
  for (const Row row : rows) {
    const std::size_t width = row.part(first, end).size();
    if (width != top.size()) {
      bad_input("line {} has {} cells, but line {} has {}", row.line, width, top.line, top.size());
    }
    for (std::size_t i = 0; i < width; ++i) values.push_back(numbers.read(row, first + i));
  }
  numbers.finish();
  return matrix_of(std::move(values), top.size());
}

std::string before_brackets(const std::string& heading) {
  return heading.substr(0, heading.find_last_of("(["));
}

/// Beside "His (d)", the letter of "His (m)" is no unit.
std::set<std::string> naming_letters(const std::vector<std::string>& headings) {
  std::set<std::string> names;
  for (const std::string& heading : headings) {
    if (!in_brackets(heading).empty() && unit_in_brackets(heading).empty()) {
      names.insert(before_brackets(heading));
    }
  }
  std::set<std::string> letters;
  for (const std::string& heading : headings) {
    if (in_brackets(heading).size() == 1 && names.contains(before_brackets(heading))) {
      letters.insert(in_brackets(heading));
    }
  }
  return letters;
}

/// Channels may be named by numbers.
void take_numbers(const Row& header, Array& array) {
  if (std::cmp_not_equal(header.size(), array.view.shape[1])) return;
  const auto numbers = std::views::iota(std::size_t{0}, header.size());
  const bool unasked =
      std::ranges::all_of(numbers, [&](auto i) { return header[i] == std::to_string(i); });
  if (!unasked && header[0] == "0" && !are_different_whole_numbers(header.cells())) return;
  if (!unasked) array.headings = header.headings();
  if (!header.headings().empty()) array.lists.push_back({"", header.headings(), true});
}

/// A row above the values is a list of names if most of the columns have a cell in it. Returns
/// whether it is.
bool take_names(const Row& row, const std::vector<std::string>& filled, Array& array) {
  const auto width = static_cast<std::size_t>(array.view.shape[1]);
  std::vector<std::string> cells = filled.size() == width ? filled : row.headings();
  const bool is_list = cells.size() == width && 2 * filled.size() > width;
  if (is_list) cells.front() = without_key_of_names(cells.front());
  is_list ? array.lists.push_back({.names = std::move(cells)}) : void(array.title += row.joined());
  return is_list;
}

/// BIOPAC follows "12 channels" with a line for each one's name, and one for its unit. Returns how
/// many rows that took.
std::size_t take_channels(const Body& body, std::size_t row, Array& array) {
  const auto line = [&](std::size_t i) { return std::string(trimmed(body.table[i].joined())); };
  const std::size_t count = body.table[body.first_row].filled();
  if (line(row) != fmt::format("{} channels", count) || row + 2 * count >= body.first_row) return 0;
  NameList names{"channel"};
  array.title += "units:";
  for (std::size_t i = row + 1; i < row + 2 * count; i += 2) {
    names.names.push_back(line(i));
    array.title += ' ' + line(i + 1);
  }
  array.title += '\n';
  if (std::ssize(names.names) == array.view.shape[1]) array.lists.push_back(std::move(names));
  return 2 * count + 1;
}

/// Whether it states a rate or a unit, though it may happen to have a cell for each column.
bool is_statement(const Row& row, const std::vector<std::string>& headings) {
  const bool is_heading = headings.size() == 1 && !in_brackets(headings.front()).empty();
  return !is_heading && read_statement(row.joined()).kind > Statement::harmless;
}

/// Takes the last title that tells each column from the others, as units do not, and the unit.
Array headed(Array array, const Body& body) {
  constexpr std::size_t most_skipped = 8;
  const std::size_t first_line = body.table[body.first_row].line;
  for (const Row row : body.table.rows(body.first_row)) {
    const bool is_struck_out = row.is_remark() && names_in(row) == 1 && row[0].size() > 1 &&
                               parse_number(trimmed(row[0].substr(1)));
    if (row.is_remark() && !is_struck_out) array.title += row.joined();
    array.gaps.text_under_header |= row.is_remark() && row.line < first_line + most_skipped;
  }
  for (std::size_t i = 0; i < body.first_row; ++i) {
    i += take_channels(body, i, array);
    if (i == body.first_row) break;
    const Row title = body.table[i];
    std::vector<std::string> headings = title.headings();
    std::erase(headings, std::string());
    if (body.table.spaced()) headings = rejoined(headings);
    if (names_in(title) == 0) continue;
    if (is_statement(title, headings)) {
      array.title += title.joined();
      continue;
    }
    array.gaps.text_under_header |= take_names(title, headings, array) && i + 1 < body.first_row;
    if (std::ssize(headings) != array.view.shape[1]) {
      // Some columns may be empty, or have no heading.
      const auto has_unit = [](const std::string& text) { return !unit_in_brackets(text).empty(); };
      if (2 * std::ranges::count_if(headings, has_unit) > std::max(array.view.shape[1], 2L)) {
        take_unit(headings, array);
      }
      continue;
    }
    const bool row_of_units = !array.headings.empty() && std::ranges::all_of(headings, is_unit);
    if (row_of_units) {
      for (std::string& unit : headings) unit = fmt::format("({})", unit);
    }
    take_unit(headings, array);
    if (!row_of_units && std::set(headings.begin(), headings.end()).size() == headings.size()) {
      array.headings = headings;
    }
  }
  // Of several rows, such as a catheter's and a pole's, none need name the columns alone.
  for (NameList& list : array.lists)
    list.main =
        array.headings.empty() ? &list == &array.lists.back() : list.names == array.headings;
  if (body.numeric_header) take_numbers(*body.numeric_header, array);
  return array;
}

/// An empty row is a spreadsheet's padding, or a row of pixels that recorded nothing. Both
/// readings are kept, and the grid's shape decides.
Array both_readings(const Body& body) {
  Array tight = headed(tight_matrix(body), body);
  const std::size_t width = body.table[body.first_row].size() - body.first_column;
  for (const Row row : body.rows()) {
    if (row.size() != width) return tight;
  }
  const Shape full{static_cast<std::int64_t>(std::ranges::distance(body.rows())),
                   static_cast<std::int64_t>(width)};
  if (tight.view.shape == full && !empty_lines_are_cells(body)) return tight;
  Array whole = headed(whole_matrix(body), body);
  // In the reading that has another width than the header, that passes for a title.
  whole.title = tight.title = (tight.lists.size() > whole.lists.size() ? tight : whole).title;
  if (whole.description.unit.empty()) whole.description.unit = tight.description.unit;
  if (whole.gaps.mixed_units.empty()) whole.gaps.mixed_units = tight.gaps.mixed_units;
  if (whole.view.shape != tight.view.shape) whole.trimmed = std::make_shared<Array>(tight);
  return whole;
}

/// Python writes every digit of a float, and its 0 as "0.0". Spreadsheets do neither.
bool is_python_float(const Row& row) {
  const std::string_view digits =
      row[0].substr(std::min(row[0].find_first_of("123456789"), row[0].size()));
  return row[0].ends_with(".0") || digits.substr(0, digits.find_first_of("eE")).size() > 16;
}

/// Whether a first row of different whole numbers stands out from those after it.
bool may_number_channels(const Body& body) {
  const Row top = body.table[body.first_row];
  if (!are_different_whole_numbers(top.cells())) return false;
  // A single trace often starts at 0, which is also how pandas heads a single column.
  if (top.size() == 1 && top[0] == "0") return std::ranges::any_of(body.rows(), is_python_float);
  return counts_up(top.cells()) ||
         std::ranges::none_of(body.table[body.first_row + 1].cells(), is_whole_number);
}

/// Whether a first column of different whole numbers counts up, or stands out from the next.
bool may_number_rows(const Body& body) {
  const Row top = body.table[body.first_row];
  if (body.first_column > 0 || top.size() < 2) return false;
  const auto column = [&](std::size_t i) {
    return body.rows() | std::views::filter([](Row row) { return row.filled() > 1; }) |
           std::views::transform([i](Row row) { return row[i]; });
  };
  if (!are_different_whole_numbers(column(0))) return false;
  if (std::ranges::distance(column(0)) < 2) return is_python_float(top.part(1));
  return counts_up(column(0)) || std::ranges::none_of(column(1), is_whole_number);
}

std::string find_unsure_row(const Body& body) {
  const Table& table = body.table;
  const Row top = table[body.first_row];
  const auto say = [](const Row& row, std::string_view what) {
    return fmt::format("line {} may be a row of values, or {}", row.line, what);
  };
  if (body.first_column > 0 || body.first_row + 1 == table.size()) return {};
  if (may_number_channels(body)) return say(top, "a header of numbers");
  const auto is_nan = [](auto cell) { return parse_number(cell) || cell.starts_with('#'); };
  if (numbers_in(top) == 0 && std::ranges::none_of(top.cells(), is_nan)) {
    return say(top, "part of the header");
  }
  if (body.first_row > 0) {
    const Row title = table[body.first_row - 1];
    const bool adjacent = title.line + 1 == top.line && title.size() == top.size();
    if (adjacent && top.size() > 2 && 2 * numbers_in(title) >= top.size())
      return say(title, "a title");
    if (adjacent && !title.is_remark() && top.size() == 2 && numbers_in(title) == 1) {
      return say(title, "a title");
    }
  }
  for (const Row row : table.rows(body.first_row)) {
    if (!row.is_remark() || row.size() != top.size()) continue;
    const std::string_view first = trimmed(row[0].substr(1));
    const bool overflow = first.starts_with("##") && first.find_first_not_of('#') == first.npos;
    if (row.size() > 1 ? names_in(row) == 1 : overflow || parse_number(first)) {
      return say(row, "a remark");
    }
  }
  return {};
}

bool has_unknown_headings(const Row& header, const Table& table) {
  return names_in(header) >= 4 && table[table.size() - 1].size() == header.size();
}

}  // namespace

void take_unit(const std::vector<std::string>& headings, Array& array) {
  const std::string first = in_brackets(headings.front());
  const auto other = std::ranges::find_if_not(headings, [&](const std::string& heading) {
    const std::string unit = in_brackets(heading);
    return unit == first || (!first.empty() && is_same_unit(unit, first));
  });
  if (other == headings.end()) {
    if (!first.empty() && first != "-" && first != "1") array.description.unit = first;
    return;
  }
  std::set<std::string> names;
  std::size_t units = 0;
  const std::set<std::string> letters = naming_letters(headings);
  for (const std::string& heading : headings) {
    names.insert(before_brackets(heading));
    units += !unit_in_brackets(heading).empty() && !letters.contains(in_brackets(heading));
  }
  if (units == headings.size() || (units > 0 && names.size() > 1)) {
    array.gaps.mixed_units =
        fmt::format(R"("{}" and "{}")", excerpt(headings.front()), excerpt(*other));
  }
}

Array matrix_in(const Table& table) {
  Body body{table};
  for (std::size_t i = 0; i < table.size() && (table[i].blank() || is_text(table[i])); ++i) {
    if (!table[i].blank()) body.first_row = i + 1;
  }
  if (body.first_row == table.size()) bad_input("it holds no row of numbers");
  const bool unknown = body.first_row > 0 && has_unknown_headings(table[body.first_row - 1], table);
  drop_numbering(body);
  refuse_coordinates(body);
  Array array = both_readings(body);
  array.unknown_headings = unknown;
  array.gaps.unsure_row = find_unsure_row(body);
  array.gaps.numbered_rows = may_number_rows(body);
  return array;
}

Array matrix_under_header(const Table& table) {
  if (table.size() < 2) bad_input("it holds no row of numbers");
  Body body{table, 1};
  if (names_in(table[0]) == 0) body.numeric_header = table[0];
  Array array = headed(whole_matrix(body), body);
  array.unknown_headings = names_in(table[0]) > 0 && table[0].size() >= 4;
  array.gaps.numbered_rows = table[0].size() > 1 && rows_are_numbered(body);
  return array;
}

}  // namespace adhex::formats
