#include "formats/arrays/point_rows.hpp"

#include <algorithm>
#include <bitset>
#include <cctype>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <span>

#include "base/error.hpp"
#include "formats/arrays/spellings.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using WordSet = std::set<std::string, std::less<>>;

/// How much of a label is words such as "Total" or "Mean".
enum class Summary : std::uint8_t { no, partly, wholly };

/// By whole words, since "Summit" is a place in the heart.
Summary as_summary(std::string_view label) {
  static const WordSet sure{"total", "totals", "subtotal",  "sum",   "mean",   "average",   "avg",
                            "stdev", "stddev", "deviation", "summe", "gesamt", "mittelwert"};
  // With a number, these name points: "SD1".
  static const WordSet others{"median", "sd",  "std",     "sem",     "count", "variance",
                              "min",    "max", "minimum", "maximum", "all",   "overall"};
  static const WordSet fillers{"grand", "standard", "dev", "error"};
  if (label.size() > 100 || parse_number(label)) return Summary::no;
  const Words words = words_of_name(std::string(label));
  const auto count = [&](const WordSet& among) {
    return std::ranges::count_if(words, [&](const auto& word) { return among.contains(word); });
  };
  if (count(sure) == 0 && (count(others) == 0 || std::ranges::any_of(words, is_numeral)))
    return Summary::no;
  const bool wholly = count(sure) + count(others) + count(fillers) == std::ssize(words);
  return wholly ? Summary::wholly : Summary::partly;
}

bool has_position(const Row& row, const Columns& columns) {
  return std::ranges::all_of(std::array{Role::x, Role::y, Role::z}, [&](Role role) {
    return !std::isnan(cell_value(cell_in(row, columns.at(role).place)).value_or(NAN));
  });
}

std::string without_digits(std::string_view name) {
  std::string rest(name);
  std::erase_if(rest, [](unsigned char c) { return std::isdigit(c) != 0; });
  return rest;
}

/// "CS12" and "CS3" are alike, and "CS" is not.
std::string pattern_of(std::string_view name) {
  const std::string rest = without_digits(name);
  return rest.size() < name.size() ? rest + '0' : rest;
}

/// Final rows whose whole label is a word such as "Mean" sum up the others. Elsewhere such a word
/// is refused, unless it is plainly a point's tag.
class Summaries {
 public:
  Summaries(const Table& table, std::size_t first_row, const Columns& columns,
            std::optional<std::size_t> name_column)
      : columns_(columns), name_column_(name_column) {
    const std::string_view corner = table[first_row - 1][0];
    may_have_tags_ = name_column != 0 && !corner.empty() && corner != "Unnamed: 0";
    std::string_view last;
    for (const Row row : table.rows(first_row)) {
      if (row.blank() || !has_position(row, columns)) continue;
      const std::string_view label = label_of(row);
      if (as_summary(label) == Summary::no) {
        patterns_.insert(pattern_of(cell_in(row, name_column)));
        last_plain_line_ = row.line;
      } else if (label == last) {
        repeated_.emplace(label);
      }
      last = label;
    }
  }

  bool contain(const Row& row) const {
    const std::string_view label = label_of(row);
    const Summary summary = as_summary(label);
    if (summary == Summary::no) return false;
    if (!has_position(row, columns_)) return true;
    const bool repeats = repeated_.contains(label);
    if (repeats && last_plain_line_ == 0) return false;  // There is nothing to sum up.
    const std::string_view name = cell_in(row, name_column_);
    const bool tagged = may_have_tags_ && !name.empty() && as_summary(name) == Summary::no;
    // A sum of ids is a number too, but two sums do not follow each other.
    if (tagged && (repeats || (patterns_.contains(pattern_of(name)) && !cell_value(name))))
      return false;
    if (!tagged && !repeats && summary == Summary::wholly && row.line > last_plain_line_)
      return true;
    bad_input(
        "line {}: \"{}\" may name a point or sum up the others; remove that line, or rename it",
        row.line, excerpt(label));
  }

 private:
  /// Its first cell that is filled, or its name.
  std::string_view label_of(const Row& row) const {
    const auto cells = row.cells();
    const std::string_view first = *std::ranges::find_if_not(cells, &std::string_view::empty);
    return as_summary(first) == Summary::no ? cell_in(row, name_column_) : first;
  }

  const Columns& columns_;
  std::optional<std::size_t> name_column_;
  bool may_have_tags_ = false;  ///< Whether the first column is neither the names nor an index.
  std::size_t last_plain_line_ = 0;
  WordSet repeated_;  ///< Labels that two rows in succession have.
  WordSet patterns_;  ///< Of the plain rows' names.
};

/// A row that starts with '#' may be a point that was struck out, or one whose name starts so.
class Remarks {
 public:
  Remarks(const Table& table, std::size_t first_row, const Columns& columns) : columns_(columns) {
    first_is_number_ =
        std::ranges::any_of(columns, [](const auto& column) { return column.second.place == 0; });
    if (std::ranges::none_of(table.rows(first_row), &Row::is_remark)) return;
    for (const Row row : table.rows(first_row)) {
      if (!row.is_remark() && has_position(row, columns) && as_summary(row[0]) == Summary::no) {
        plain_names_.insert(without_digits(row[0]));
      }
    }
  }

  bool contain(const Row& row) const {
    if (!row.is_remark()) return false;
    if (first_is_number_ || !has_position(row, columns_)) return true;
    if (plain_names_.empty()) return false;
    const std::string_view name = row[0].substr(1);
    if (name.starts_with(' ') || plain_names_.contains(without_digits(name))) return true;
    bad_input("line {}: \"{}\" may name a point or start a remark; rename it, or remove that line",
              row.line, excerpt(row[0]));
  }

 private:
  const Columns& columns_;
  bool first_is_number_ = false;
  WordSet plain_names_;
};

/// The sum, mean, median, least and greatest of the values that are not missing.
std::array<double, 5> summaries_of(std::vector<double> values) {
  std::erase_if(values, [](double value) { return std::isnan(value); });
  if (values.empty()) return {NAN, NAN, NAN, NAN, NAN};
  std::ranges::sort(values);
  const std::size_t count = values.size();
  const double sum = std::accumulate(values.begin(), values.end(), 0.0);
  return {sum, sum / static_cast<double>(count), (values[(count - 1) / 2] + values[count / 2]) / 2,
          values.front(), values.back()};
}

/// A last row with one such summary of each column, to the digits that it shows, needs no known
/// label.
bool ends_in_summary(const std::vector<Row>& rows, const Columns& columns, std::size_t label_at) {
  if (rows.size() < 4 || !columns.contains(Role::time)) return false;
  const std::span others = std::span(rows).first(rows.size() - 1);
  const std::string_view label = cell_in(rows.back(), label_at);
  if ((!label.empty() && cell_value(label)) ||
      pattern_of(label) == pattern_of(cell_in(others.back(), label_at)))
    return false;
  std::bitset<5> kinds;
  kinds.set();
  for (const auto& [role, column] : columns) {
    std::vector<double> values;
    for (const Row& row : others)
      values.push_back(cell_value(cell_in(row, column.place)).value_or(NAN));
    const std::string_view last = cell_in(rows.back(), column.place);
    const std::size_t mark = std::min(last.find_first_of(".,"), last.size() - 1);
    const double slack = 1e-9 + 0.51 * std::pow(0.1, last.size() - 1 - mark);
    const auto summaries = summaries_of(std::move(values));
    for (std::size_t i = 0; i < summaries.size(); ++i)
      kinds[i] = kinds[i] && std::abs(cell_value(last).value_or(NAN) - summaries[i]) < slack;
  }
  return kinds.any();
}

}  // namespace

std::string notes_among(const std::vector<Row>& rows, const Columns& columns) {
  const auto is_placed = [&](const Row& row) { return has_position(row, columns); };
  std::map<std::size_t, WordSet> patterns;  // Of the placed rows' cells, by column.
  std::string notes;
  for (const Row& row : rows | std::views::filter(std::not_fn(is_placed))) {
    const auto cells = row.cells();
    const auto text = std::ranges::find_if(cells, [](auto cell) { return !cell_value(cell); });
    if (text == cells.end()) continue;
    const auto [known, is_new] = patterns.try_emplace(text - cells.begin());
    for (std::size_t i = 0; is_new && i < rows.size(); ++i) {
      if (is_placed(rows[i])) known->second.insert(pattern_of(cell_in(rows[i], known->first)));
    }
    if (!known->second.contains(pattern_of(*text))) notes += row.joined();
  }
  return notes;
}

std::vector<Row> rows_of_points(const Table& table, std::size_t first_row, const Columns& columns,
                                std::optional<std::size_t> name_column) {
  const Row above = table[first_row - 1];
  const Remarks remarks(table, first_row, columns);
  const Summaries summaries(table, first_row, columns, name_column);
  std::vector<Row> rows;
  for (const Row row : table.rows(first_row)) {
    if (row.blank() || std::ranges::equal(row.cells(), above.cells())) continue;
    if (table.has_remarks() && remarks.contain(row)) continue;
    if (summaries.contain(row)) continue;
    if (std::ssize(rows) == most_electrodes) {
      bad_input("it is past the limit of {} electrodes", most_electrodes);
    }
    rows.push_back(row);
  }
  for (const std::size_t label_at : std::set<std::size_t>{0, name_column.value_or(0)}) {
    if (!ends_in_summary(rows, columns, label_at)) continue;
    bad_input(R"(line {}: "{}" may sum up the others; remove it, or move it up if it is a point)",
              rows.back().line, excerpt(cell_in(rows.back(), label_at)));
  }
  return rows;
}

}  // namespace adhex::formats
