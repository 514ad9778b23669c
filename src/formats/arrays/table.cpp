#include "formats/arrays/table.hpp"

#include <csv.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <memory>
#include <utility>

#include "base/error.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
constexpr std::string_view no_break_space = "\xc2\xa0";
constexpr std::string_view minus_sign = "\xe2\x88\x92";

constexpr std::array<std::string_view, 18> missing_marks{
    "",        "na", "n/a", "n.a.", "#n/a", "#nv", "<na>",    "null",    "none",
    "missing", "-",  "--",  "?",    ".",    "\\n", "#value!", "#div/0!", "#num!"};

/// Each line with its end, which is LF, CR LF or CR.
std::vector<std::string_view> lines_of(std::string_view text) {
  std::vector<std::string_view> lines;
  while (!text.empty()) {
    std::size_t end = std::min(text.find_first_of("\r\n"), text.size() - 1);
    if (text.substr(end).starts_with("\r\n")) ++end;
    lines.push_back(text.substr(0, end + 1));
    text.remove_prefix(end + 1);
  }
  return lines;
}

bool holds_nothing(std::string_view line) {
  return trimmed(line).empty() || line.starts_with("sep=");
}

char choose_delimiter(const std::vector<std::string_view>& lines) {
  const auto count = [&](auto has) { return std::ranges::count_if(lines, has); };
  const auto filled = count([](std::string_view line) { return !holds_nothing(line); });
  char best = ' ';
  for (const char mark : {',', '|', '\t', ';'}) {
    const auto marked = [&](std::string_view line) { return line.find(mark) != line.npos; };
    if (2 * count(marked) > filled) best = mark;
  }
  return best;
}

struct Collector {
  char delimiter;
  std::vector<Row> rows;
  Row row;

  static void on_cell(void* data, std::size_t size, void* self) {
    auto& collector = *static_cast<Collector*>(self);
    std::string cell = size == 0 ? "" : std::string(static_cast<const char*>(data), size);
    cell = trimmed(replaced(replaced(std::move(cell), no_break_space, " "), minus_sign, "-"));
    if (collector.delimiter != ' ' || !cell.empty()) collector.row.cells.push_back(std::move(cell));
  }
  static void on_row(int /*end*/, void* self) {
    auto& collector = *static_cast<Collector*>(self);
    // NumPy starts its header with "# ", which is no column.
    std::vector<std::string>& cells = collector.row.cells;
    if (collector.delimiter == ' ' && cells.size() > 1 && cells[0] == "#") {
      cells.erase(cells.begin());
      cells[0].insert(0, "#");
    }
    if (!cells.empty()) collector.rows.push_back(std::exchange(collector.row, {}));
  }
};

}  // namespace

bool Row::blank() const { return std::ranges::all_of(cells, &std::string::empty); }

std::vector<Row> split_table(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    bad_input("it is not UTF-8 text (it may be UTF-16); save it as \"CSV UTF-8\"");
  }
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  const std::vector<std::string_view> lines = lines_of(text);
  Collector collector{choose_delimiter(lines)};
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT_FINI);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> closer(&parser, csv_free);
  csv_set_delim(&parser, collector.delimiter);
  csv_set_space_func(&parser, [](unsigned char c) { return c == ' ' ? 1 : 0; });
  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (holds_nothing(lines[i])) continue;
    collector.row.line = i + 1;
    csv_parse(&parser, lines[i].data(), lines[i].size(), Collector::on_cell, Collector::on_row,
              &collector);
  }
  if (csv_fini(&parser, Collector::on_cell, Collector::on_row, &collector) != 0) {
    bad_input("it is cut off inside a quoted cell");
  }
  return std::move(collector.rows);
}

std::optional<double> cell_value(std::string_view cell) {
  if (const auto number = parse_number(cell)) return number;
  if (std::ranges::find(missing_marks, lowercase(cell)) != missing_marks.end()) return NAN;
  return parse_number(replaced(std::string(cell), ",", "."));
}

double NumberReader::read(const Row& row, std::size_t column) {
  if (column >= row.cells.size()) {
    bad_input("line {} is cut off: it has no column {}", row.line, column + 1);
  }
  const std::string& cell = row.cells[column];
  const auto value = cell_value(cell);
  if (!value) {
    bad_input("line {}, column {}: \"{}\" is not a number", row.line, column + 1, excerpt(cell));
  }
  const std::size_t mark = cell.find_first_of(".,");
  if (std::isnan(*value) || mark == std::string::npos) return *value;
  if (mark_ != 0 && mark_ != cell[mark]) {
    bad_input(
        "line {}: \"{}\" has a '{}', but line {} has a '{}'; save it with one decimal mark and "
        "no thousands separators",
        row.line, excerpt(cell), cell[mark], mark_line_, mark_);
  }
  mark_ = cell[mark];
  mark_line_ = row.line;
  return *value;
}

}  // namespace adhex::formats
