// Tables from text and from memory, which are read alike from their cells on.
#include <algorithm>
#include <cmath>
#include <regex>
#include <utility>

#include "formats/arrays/readers.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// The characters from its decimal mark on, or all of them if `whole`.
std::size_t digits_of(std::string_view number, bool whole) {
  if (whole) return number.size() - (number.starts_with('-') ? 1 : 0);
  return number.size() - std::min(number.find_first_of(".,"), number.size());
}

/// Some editors end no last line, and so does a copy that stopped in a number. That number is then
/// likely shorter than all above it.
std::string sign_of_a_cut(const Table& table) {
  const Row last = table[table.size() - 1];
  const std::string_view number = last[last.size() - 1];
  std::vector<std::string_view> above;
  for (std::size_t i = table.size() - 1; i-- > 0 && above.size() < 10'000;) {
    if (table[i].size() != last.size()) continue;
    const std::string_view cell = table[i][last.size() - 1];
    if (!is_missing_time(cell_value(cell).value_or(NAN))) above.push_back(cell);
  }
  if (above.size() < 3 || is_missing_time(cell_value(number).value_or(NAN))) return {};
  const bool whole =
      std::ranges::all_of(above, [](auto cell) { return digits_of(cell, false) == 0; });
  const auto digits = [&](std::string_view cell) { return digits_of(cell, whole); };
  const auto [least, most] = std::ranges::minmax(above | std::views::transform(digits));
  const bool fixed_width = least == most && !whole;
  if (digits(number) >= least || (!fixed_width && above.size() < 8)) return {};
  return fmt::format("line {} has no end, and its \"{}\" has fewer digits than any number above it",
                     last.line, excerpt(number));
}

/// In microseconds, if it is a time such as "0:00.001" or "0 days 00:00:00.001".
std::optional<std::int64_t> elapsed_time(std::string_view cell) {
  static const std::regex form(R"('?(?:0 days )?(?:(\d\d?):)?(\d\d?):(\d\d(?:\.\d+)?)'?)");
  const std::string text = excerpt(cell);
  std::smatch parts;
  if (!std::regex_match(text, parts, form)) return std::nullopt;
  const auto part = [&](int i) { return parse_number(parts.str(i)).value_or(0); };
  return std::llround(1e6 * (3600 * part(1) + 60 * part(2) + part(3)));
}

/// With a first column of such times as numbers, under the heading of a clock.
std::optional<Table> with_clock_as_numbers(const Table& table) {
  const Row last = table[table.size() - 1];
  if (!elapsed_time(last[0]) || table.spaced()) return std::nullopt;
  Table plain;
  bool is_headed = false;
  for (const Row row : table.rows()) {
    std::string first(row[0]);
    if (const auto time = elapsed_time(first)) {
      first = std::to_string(*time);
    } else if (row.size() == last.size() && !row.is_remark() && !cell_value(row[row.size() - 1])) {
      first = std::exchange(is_headed, true) ? "us" : "time (us)";
    }
    plain.add_cell(first);
    for (const std::string_view cell : row.part(1).cells()) plain.add_cell(cell);
    plain.end_row(row.line);
  }
  return is_headed ? std::optional(std::move(plain)) : std::nullopt;
}

std::size_t size_of(const TableColumn& column) {
  return std::visit([](const auto& cells) { return cells.size(); }, column.cells);
}

Table table_of(const std::vector<TableColumn>& columns) {
  if (columns.empty()) bad_input("it holds no row of numbers");
  const std::size_t rows = size_of(columns.front());
  Table table;
  for (const TableColumn& column : columns) {
    if (size_of(column) != rows) bad_input("its columns differ in length");
    table.add_cell(trimmed(column.heading));
  }
  table.end_row(1);
  for (std::size_t row = 0; row < rows; ++row) {
    for (const TableColumn& column : columns) {
      std::visit([&](const auto& cells) { table.add_cell(trimmed(fmt::to_string(cells[row]))); },
                 column.cells);
    }
    table.end_row(row + 2);
  }
  return table;
}

}  // namespace

Array parse_csv(std::string_view text) {
  if (text.size() > most_table_bytes) {
    bad_input("it is past the limit of {} bytes for a table; save it as .npy", most_table_bytes);
  }
  const Table table = Table::split(text);
  auto points = points_in(table);
  const auto timed = points ? std::nullopt : with_clock_as_numbers(table);
  Array array = points ? *std::move(points) : matrix_in(timed ? *timed : table);
  if (text.find_last_of("0123456789.") != text.size() - 1) return array;
  array = in_each_reading(std::move(array), [sign = sign_of_a_cut(table)](Array reading) {
    reading.gaps.cut_off = sign;
    return reading;
  });
  if (!array.note.empty()) array.note += "; ";
  array.note += "its last line has no end, so check that its last number is whole";
  return array;
}

Array read_csv(const ArraySource& source) { return parse_csv(map_file(source.path).view()); }

bool is_table_of_points(const std::vector<TableColumn>& columns) {
  return points_in(table_of(columns)).has_value();
}

ArrayPtr make_table(const std::vector<TableColumn>& columns) {
  const Table table = table_of(columns);
  auto points = points_in(table);
  return std::make_shared<Array>(points ? *std::move(points) : matrix_under_header(table));
}

}  // namespace adhex::formats
