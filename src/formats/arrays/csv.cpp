// A table is a list of electrodes if its header names their columns, and otherwise a matrix.
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <span>

#include "formats/arrays/dtype.hpp"
#include "formats/arrays/readers.hpp"
#include "formats/arrays/table.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

Array matrix(std::vector<double> values, std::size_t width) {
  if (values.empty()) bad_input("it holds no row of numbers");
  const Shape shape{static_cast<std::int64_t>(values.size() / width),
                    static_cast<std::int64_t>(width)};
  return packed_array(Bytes::adopt(std::move(values)), "<f8", shape, Order::c);
}

bool is_remark(const Row& row) {
  return !row.cells.empty() && row.cells[0].starts_with('#') && !cell_value(row.cells[0]);
}

// Electrodes.

enum Role : std::uint8_t { x, y, z, time, weight };
constexpr std::array<const char*, 5> role_names{"x", "y", "z", "lat", "weight"};

struct Column {
  std::size_t place = 0;
  double times = 1;  ///< With `over`, to mm or ms. Dividing keeps 1500 um exactly 1.5 mm.
  double over = 1;
};
using Columns = std::map<Role, Column>;

/// A heading's letters and digits: "Activation time (ms)" gives "activationtimems".
std::string squashed(const std::string& heading) {
  std::string text = lowercase(replaced(replaced(heading, "\xc2\xb5", "u"), "\xce\xbc", "u"));
  std::erase_if(text, [](char c) { return (c < 'a' || c > 'z') && (c < '0' || c > '9'); });
  return text;
}

std::optional<std::pair<Role, Column>> understand(const std::string& heading) {
  static const std::map<std::string, Role> names{{"x", x},
                                                 {"posx", x},
                                                 {"y", y},
                                                 {"posy", y},
                                                 {"z", z},
                                                 {"posz", z},
                                                 {"lat", time},
                                                 {"t", time},
                                                 {"time", time},
                                                 {"at", time},
                                                 {"observed", time},
                                                 {"activation", time},
                                                 {"w", weight},
                                                 {"weight", weight},
                                                 {"activationtime", time},
                                                 {"weights", weight},
                                                 {"localactivationtime", time}};
  using Units = std::map<std::string, Column>;
  static const Units lengths{
      {"", {}}, {"mm", {}}, {"um", {.over = 1000}}, {"cm", {.times = 10}}, {"m", {.times = 1000}}};
  static const Units times{{"", {}}, {"ms", {}}, {"us", {.over = 1000}}, {"s", {.times = 1000}}};
  const std::string text = squashed(heading);
  for (const auto& [name, role] : names) {
    if (!text.starts_with(name)) continue;
    const Units& units = role == time ? times : lengths;
    const auto unit = units.find(text.substr(name.size()));
    if (unit != units.end() && (role != weight || unit->first.empty()))
      return {{role, unit->second}};
  }
  return std::nullopt;
}

/// Empty unless the row heads electrodes. Without a time they serve only as receivers.
Columns electrode_columns(const Row& row) {
  std::multimap<Role, Column> found;
  for (std::size_t i = 0; i < row.cells.size(); ++i) {
    auto column = understand(row.cells[i]);
    if (!column) continue;
    column->second.place = i;
    found.insert(*column);
  }
  if (!found.contains(x) || !found.contains(y)) return {};
  for (const Role role : {x, y, z, time, weight}) {
    if (found.count(role) > 1)
      bad_input("line {} has two columns of {}", row.line, role_names[role]);
  }
  if (!found.contains(z))
    bad_input("line {} has no column \"z\"; on a sheet, fill one with 0", row.line);
  if (!found.contains(time)) found.erase(weight);
  return {found.begin(), found.end()};
}

std::optional<std::size_t> column_of_names(const Row& header) {
  for (const char* word : {"name", "label", "channel", "electrode", "receiver", "id"}) {
    const auto found = std::ranges::find(header.cells, word, squashed);
    if (found != header.cells.end()) return found - header.cells.begin();
  }
  return std::nullopt;
}

std::string note_on_unused(Row header, const Columns& columns) {
  for (const auto& column : columns) header.cells[column.second.place].clear();
  if (const auto named = column_of_names(header); named && !columns.contains(time)) {
    header.cells[*named].clear();
  }
  std::erase(header.cells, std::string());
  if (header.cells.empty()) return {};
  return "columns not used: " + excerpt(fmt::to_string(fmt::join(header.cells, ", ")), 200);
}

Array electrodes(const Row& header, const Columns& columns, std::span<const Row> rows) {
  NumberReader numbers;
  std::vector<double> values;
  std::vector<std::string> names;
  const auto named = column_of_names(header);
  for (const Row& row : rows) {
    if (row.blank() || is_remark(row) || row.cells == header.cells) continue;
    const auto filled =
        std::ranges::find_if_not(row.cells.rbegin(), row.cells.rend(), &std::string::empty);
    if (row.cells.rend() - filled > std::ssize(header.cells)) {
      bad_input("line {} has more cells than the header; do commas mark its decimals?", row.line);
    }
    for (const auto& [role, column] : columns) {
      values.push_back(numbers.read(row, column.place) * column.times / column.over);
    }
    if (named) names.push_back(*named < row.cells.size() ? row.cells[*named] : "");
  }
  Array array = matrix(std::move(values), columns.size());
  array.electrodes = true;
  array.row_names = std::move(names);
  array.note = note_on_unused(header, columns);
  return array;
}

// Matrices.

std::ptrdiff_t names_in(const Row& row) {
  return std::ranges::count_if(row.cells,
                               [](const std::string& cell) { return !cell_value(cell); });
}

/// A title or a header. One odd cell among numbers is a mistake in the data, not a title.
bool is_text(const Row& row) {
  const auto filled = std::ssize(row.cells) - std::ranges::count(row.cells, std::string());
  return is_remark(row) || 2 * names_in(row) >= filled;
}

/// Whether cell(i) is 0, 1, 2, ... or 1, 2, 3, ... for i < count.
template <class Cell>
bool counts_up(std::size_t count, Cell cell) {
  if (count < 3) return false;
  const std::size_t first = cell(0) == "1" ? 1 : 0;
  for (std::size_t i = 0; i < count; ++i) {
    if (cell(i) != std::to_string(first + i)) return false;
  }
  return true;
}

/// pandas numbers the columns, and by default the rows, with an empty corner between.
void drop_numbering(std::vector<Row>& rows) {
  const std::vector<std::string>& top = rows.front().cells;
  if (top[0].empty() && counts_up(top.size() - 1, [&](auto i) { return top[i + 1]; }) &&
      counts_up(rows.size() - 1, [&](auto i) { return rows[i + 1].cells[0]; })) {
    rows.erase(rows.begin());
    for (Row& row : rows) row.cells.erase(row.cells.begin());
  } else if (rows.size() > 1 && rows[1].cells != top && (top.size() > 5 || top[0] == "0") &&
             counts_up(top.size(), [&](auto i) { return top[i]; })) {
    bad_input("line {} may number the columns: remove it, or if it holds values write 1 as 1.0",
              rows.front().line);
  }
}

Array numbers_in(const std::vector<Row>& rows) {
  NumberReader numbers;
  std::vector<double> values;
  const std::size_t width = rows.empty() ? 0 : rows.front().cells.size();
  for (const Row& row : rows) {
    if (row.cells.size() != width) {
      bad_input("line {} has {} cells, but line {} has {}", row.line, row.cells.size(),
                rows.front().line, width);
    }
    for (std::size_t i = 0; i < width; ++i) values.push_back(numbers.read(row, i));
  }
  return matrix(std::move(values), width);
}

/// Without blank rows, and without blank columns at either side.
std::vector<Row> without_blanks(std::vector<Row> rows) {
  std::erase_if(rows, [](const Row& row) { return row.blank(); });
  std::ptrdiff_t first = PTRDIFF_MAX;
  std::ptrdiff_t end = 0;
  for (const Row& row : rows) {
    for (std::ptrdiff_t i = 0; i < std::ssize(row.cells); ++i) {
      if (row.cells[i].empty()) continue;
      first = std::min(first, i);
      end = std::max(end, i + 1);
    }
  }
  for (Row& row : rows) {
    row.cells.resize(std::min(std::ssize(row.cells), end));
    row.cells.erase(row.cells.begin(), row.cells.begin() + first);
  }
  return rows;
}

/// Takes the last of the `titles` that tells each column from the others, as units do not.
Array headed(Array array, const std::vector<Row>& titles) {
  for (Row title : titles) {
    if (is_remark(title)) title.cells[0] = std::string(trimmed(title.cells[0].substr(1)));
    std::erase(title.cells, std::string());
    const std::set distinct(title.cells.begin(), title.cells.end());
    if (std::ssize(title.cells) == array.view.shape[1] && distinct.size() == title.cells.size()) {
      array.headings = title.cells;
    }
  }
  return array;
}

/// An empty row is a spreadsheet's padding, or a row of pixels that recorded nothing. Both
/// readings are kept, and the grid's shape decides.
Array both_readings(std::vector<Row> rows, const std::vector<Row>& titles) {
  drop_numbering(rows);
  Array tight = headed(numbers_in(without_blanks(rows)), titles);
  const std::size_t width = rows.front().cells.size();
  if (std::ranges::any_of(rows, [&](const Row& row) { return row.cells.size() != width; })) {
    return tight;
  }
  Array whole = headed(numbers_in(rows), titles);
  if (whole.view.shape != tight.view.shape) whole.trimmed = std::make_shared<Array>(tight);
  return whole;
}

Array plain_matrix(std::vector<Row> rows) {
  auto first = rows.begin();
  bool headings = false;
  for (auto row = first; row != rows.end() && (row->blank() || is_text(*row)); ++row) {
    if (row->blank()) continue;
    first = row + 1;
    headings = names_in(*row) >= 4 && rows.back().cells.size() == row->cells.size();
  }
  const std::vector titles(rows.begin(), first);
  rows.erase(rows.begin(), first);
  std::erase_if(rows, is_remark);
  if (rows.empty()) bad_input("it holds no row of numbers");
  Array array = both_readings(std::move(rows), titles);
  array.unknown_headings = headings;
  return array;
}

Array array_in(std::vector<Row> rows) {
  for (std::size_t i = 0; i < std::min(rows.size(), most_title_rows); ++i) {
    const Columns columns = electrode_columns(rows[i]);
    if (!columns.empty()) return electrodes(rows[i], columns, std::span(rows).subspan(i + 1));
  }
  return plain_matrix(std::move(rows));
}

}  // namespace

Array parse_csv(std::string_view text) {
  if (text.size() > most_table_bytes) {
    bad_input("it is past the limit of {} bytes for a table; save it as .npy", most_table_bytes);
  }
  Array array = array_in(split_table(text));
  // Some editors end no last line, and nothing tells that from a file that was cut in a number.
  if (text.find_last_of("0123456789.") == text.size() - 1) {
    if (!array.note.empty()) array.note += "; ";
    array.note += "its last line has no end, so check that its last number is whole";
  }
  return array;
}

Array read_csv(const ArraySource& source) { return parse_csv(map_file(source.path).view()); }

}  // namespace adhex::formats
