#include "formats/arrays/table.hpp"

#include <csv.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <memory>
#include <utility>

#include "base/error.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
constexpr std::string_view no_break_space = "\xc2\xa0";
constexpr std::string_view minus_sign = "\xe2\x88\x92";

constexpr std::array<std::string_view, 15> missing_marks{"",    "na",   "n/a",  "n.a.", "#n/a",
                                                         "#nv", "<na>", "null", "none", "missing",
                                                         "-",   "--",   "?",    ".",    "\\n"};

/// "#REF!", "#NAME?" and "#DIV/0!", in any language.
bool is_spreadsheet_error(std::string_view cell) {
  return cell.size() > 2 && cell.front() == '#' && (cell.back() == '!' || cell.back() == '?') &&
         cell.find_first_of(" abcdefghijklmnopqrstuvwxyz") == std::string_view::npos;
}

/// Visits each line with its end, which is LF, CR LF or CR.
template <class Visit>
void for_each_line(std::string_view text, Visit visit) {
  while (!text.empty()) {
    std::size_t end = std::min(text.find_first_of("\r\n"), text.size() - 1);
    if (text.substr(end).starts_with("\r\n")) ++end;
    visit(text.substr(0, end + 1));
    text.remove_prefix(end + 1);
  }
}

bool holds_nothing(std::string_view line) {
  return trimmed(line).empty() || line.starts_with("sep=");
}

/// How many of the parts between `marks` are numbers. Quotes hold a part together.
std::size_t numbers_between(std::string_view text, std::string_view marks) {
  std::size_t numbers = 0;
  std::string part;
  bool quoted = false;
  for (const char c : std::string(text) + marks.front()) {
    if (c == '"') {
      quoted = !quoted;
    } else if (quoted || marks.find(c) == marks.npos) {
      part += c;
    } else {
      const std::string_view cell = trimmed(part);
      numbers += !cell.ends_with(',') && !std::isnan(cell_value(cell).value_or(NAN));
      part.clear();
    }
  }
  return numbers;
}

/// The mark that most lines have, unless that is only in titles, texts or decimals, and another
/// gives rows of numbers.
char choose_delimiter(std::string_view text) {
  constexpr std::string_view marks = " ,|\t;";
  constexpr std::size_t lines_tried = 2 * most_title_rows;
  constexpr std::size_t bytes_tried = 1000;
  struct Lines {
    std::size_t marked = 0;
    std::size_t with_two_numbers = 0;
    std::size_t with_three = 0;  ///< Or with only two, of which neither is the other's decimals.
  };
  std::array<Lines, marks.size()> lines{};
  std::size_t filled = 0;
  std::size_t tried = 0;
  for_each_line(text, [&](std::string_view line) {
    if (holds_nothing(line) || line.starts_with("# ")) return;
    ++filled;
    // A map may start with any number of missing values.
    const std::size_t digit = tried > lines_tried ? line.npos : line.find_first_of("0123456789");
    tried += digit != line.npos;
    for (std::size_t i = 0; i < marks.size(); ++i) {
      lines[i].marked += line.find(marks[i]) != line.npos;
      if (digit == line.npos) continue;
      const std::size_t numbers =
          numbers_between(line.substr(0, digit + bytes_tried), marks.substr(i, 1));
      lines[i].with_two_numbers += numbers >= 2;
      const bool is_pair = numbers == 2 && i > 0 && line.size() < bytes_tried &&
                           std::ranges::count(line, marks[i]) == 1 && !cell_value(trimmed(line));
      lines[i].with_three += numbers >= 3 || is_pair;
    }
  });
  std::size_t usual = 0;
  for (std::size_t i = 1; i < marks.size(); ++i) usual = 2 * lines[i].marked > filled ? i : usual;
  std::size_t best = 0;
  for (std::size_t i = 1; i < marks.size(); ++i) {
    best = lines[i].with_three >= lines[best].with_three ? i : best;
  }
  const bool better = lines[best].with_three > 2 * lines[usual].with_three &&
                      2 * lines[best].with_three > lines[usual].with_two_numbers &&
                      filled - lines[best].marked <= std::max(most_title_rows, filled / 2);
  return marks[better ? best : usual];
}

struct Collector {
  Table& table;
  char delimiter;
  std::size_t line = 0;
  std::size_t cells = 0;
  std::string hash;             ///< NumPy starts its header with "# ", which is no column.
  std::size_t stray_quote = 0;  ///< The first line on which a quote closes over other cells.
  std::size_t last_width = 0;
  std::optional<std::size_t> enclosed;  ///< Delimiters in the row's cells of lines of numbers.

  /// Two ditto marks, or two signs for inches, make one cell of all that lies between them.
  void weigh_quotes(const std::string& cell) {
    if (delimiter != ' ' && trimmed(cell) == std::string_view(&delimiter, 1)) stray_quote = line;
    if (cell.find_first_of("\r\n") == std::string::npos) return;
    if (numbers_between(replaced(cell, "\"", ""), std::string{delimiter, '\r', '\n'}) < 3) return;
    // The closing quote stands at a cell's start.
    if (delimiter != ' ' && trimmed(cell).ends_with(delimiter)) stray_quote = line;
    enclosed = enclosed.value_or(0) + std::ranges::count(cell, delimiter);
  }
  /// Unlike a note, such a cell has a whole row's delimiters, or changes the width of its row.
  void weigh_row() {
    if (stray_quote == 0 && enclosed && (cells != last_width || *enclosed + 1 >= cells)) {
      stray_quote = line;
    }
    enclosed.reset();
    last_width = cells;
  }
  static void on_cell(void* data, std::size_t size, void* self) {
    auto& collector = *static_cast<Collector*>(self);
    std::string cell = size == 0 ? "" : std::string(static_cast<const char*>(data), size);
    if (collector.stray_quote == 0) collector.weigh_quotes(cell);
    cell = replaced(replaced(std::move(cell), no_break_space, " "), minus_sign, "-");
    collector.add(trimmed(cell));
  }
  void add(std::string_view cell) {
    if (cell.size() > 2 && cell.front() == '\'' && cell.back() == '\'')
      cell = trimmed(cell.substr(1, cell.size() - 2));
    if (table.spaced() && cell.empty()) return;
    if (table.spaced() && cells == 0 && cell == "#") {
      hash = cell;
      return;
    }
    table.add_cell(hash.empty() ? cell : std::exchange(hash, {}).append(cell));
    ++cells;
  }
  static void on_row(int /*end*/, void* self) {
    auto& collector = *static_cast<Collector*>(self);
    const std::string hash = std::exchange(collector.hash, {});
    if (collector.cells == 0) collector.table.add_cell(hash);
    collector.table.end_row(collector.line);
    collector.weigh_row();
    collector.cells = 0;
  }
};

}  // namespace

Row Row::part(std::size_t first, std::size_t end) const {
  end = std::min(end, size());
  first = std::min(first, end);
  return {line, text, bounds.subspan(first, end - first + 1)};
}

std::size_t Row::filled() const {
  return std::ranges::lower_bound(bounds, bounds.back()) - bounds.begin();
}

bool Row::is_remark() const {
  return size() > 0 && (*this)[0].starts_with('#') && !cell_value((*this)[0]);
}

std::string Row::joined() const {
  std::string line_of_title;
  for (const std::string_view cell : part(0, std::min(filled(), most_headings)).cells())
    line_of_title.append(cell).append(" ");
  return replaced(std::move(line_of_title), "\n", " ") + '\n';
}

std::vector<std::string> Row::headings() const {
  if (size() > most_headings) return {};
  std::vector<std::string> words;
  for (const std::string_view cell : cells()) {
    const bool is_quoted = cell.size() > 2 && cell.starts_with('\'') && cell.ends_with('\'');
    words.emplace_back(is_quoted ? cell.substr(1, cell.size() - 2) : cell);
  }
  if (is_remark()) words[0] = std::string(trimmed(words[0].substr(1)));
  return words;
}

void Table::add_cell(std::string_view cell) {
  if (text_.size() + cell.size() > INT32_MAX) bad_input("it is too large for a table");
  bounds_.push_back(text_.append(cell).size());
}

void Table::end_row(std::size_t line) {
  rows_.push_back(
      {static_cast<std::uint32_t>(line), static_cast<std::uint32_t>(bounds_.size() - 1)});
}

Row Table::operator[](std::size_t i) const {
  const std::size_t first = rows_[i].cells;
  return {rows_[i + 1].line, text_.data(),
          std::span(bounds_).subspan(first, rows_[i + 1].cells - first + 1)};
}

Table Table::split(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    bad_input("it is not UTF-8 text (it may be UTF-16); save it as \"CSV UTF-8\"");
  }
  if (text.find_first_of("0123456789") == std::string_view::npos) {
    bad_input("it holds no row of numbers");
  }
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  const char delimiter = choose_delimiter(text);
  Table table;
  table.spaced_ = delimiter == ' ';
  table.has_remarks_ = true;
  Collector collector{table, delimiter};
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT_FINI);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> closer(&parser, csv_free);
  csv_set_delim(&parser, delimiter);
  csv_set_space_func(&parser, [](unsigned char c) { return c == ' ' ? 1 : 0; });
  for_each_line(text, [&](std::string_view line) {
    ++collector.line;
    const bool tabs = delimiter == '\t' && line.starts_with('\t');
    if (holds_nothing(line) && !tabs) return;
    csv_parse(&parser, line.data(), line.size(), Collector::on_cell, Collector::on_row, &collector);
  });
  if (csv_fini(&parser, Collector::on_cell, Collector::on_row, &collector) != 0) {
    bad_input("it is cut off inside a quoted cell");
  }
  if (collector.stray_quote != 0) {
    bad_input(
        "a quoted cell that ends on line {} holds other cells or rows; remove ditto marks and "
        "other "
        "lone quotes",
        collector.stray_quote);
  }
  return table;
}

std::optional<double> cell_value(std::string_view cell) {
  if (const auto number = parse_number(cell)) return number;
  if (is_spreadsheet_error(cell)) return NAN;
  if (std::ranges::find(missing_marks, lowercase(cell)) != missing_marks.end()) return NAN;
  return parse_number(replaced(std::string(cell), ",", "."));
}

double NumberReader::read(const Row& row, std::size_t column) {
  if (column >= row.size()) {
    bad_input("line {} is cut off: it has no column {}", row.line, column + 1);
  }
  const std::string_view cell = row[column];
  const auto value = cell_value(cell);
  if (!value) {
    bad_input("line {}, column {}: \"{}\" is not a number", row.line, column + 1, excerpt(cell));
  }
  const std::size_t mark = cell.find_first_of(".,");
  if (std::isnan(*value)) return *value;
  if (!has_decimals_) {
    if (column >= columns_.size()) columns_.resize(column + 1);
    const double size = std::abs(*value);
    const bool is_marked = mark != std::string::npos;
    has_decimals_ = size >= 1000 || (is_marked && (size < 1 || cell.size() != mark + 4));
    columns_[column].has_hundreds |= !is_marked && size >= 100;
    if (is_marked && size < 10) columns_[column].thousands = cell;
  }
  if (mark == std::string::npos) return *value;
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

void NumberReader::finish() const {
  for (const Column& column : columns_) {
    if (has_decimals_ || !column.has_hundreds || column.thousands.empty()) continue;
    bad_input(
        R"(the mark in "{}" may separate thousands; save it without those, or with other than three decimals)",
        column.thousands);
  }
}

}  // namespace adhex::formats
