#include "formats/arrays/point_rows.hpp"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <map>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using WordSet = std::set<std::string, std::less<>>;

/// `extreme` is a name with "min" or "max" among other words.
enum class Summary : std::uint8_t { no, extreme, perhaps, surely };

/// By whole words, since "Summit" is a place in the heart.
Summary as_summary(std::string_view label) {
  static const WordSet sure{"total", "totals", "subtotal",  "sum",   "mean",   "average",   "avg",
                            "stdev", "stddev", "deviation", "summe", "gesamt", "mittelwert"};
  static const WordSet unsure{"median", "sd", "std", "sem", "count", "variance"};
  static const WordSet extremes{"min", "max", "minimum", "maximum"};
  static const WordSet fillers{"grand", "standard", "overall", "dev", "error"};
  if (label.size() > 100 || parse_number(label)) return Summary::no;
  std::string text = lowercase(label);
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < 128 && std::isalnum(c) == 0; }, ' ');
  bool has_sure = false;
  bool has_unsure = false;
  bool has_extreme = false;
  bool has_other = false;
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    has_sure |= sure.contains(word);
    has_unsure |= unsure.contains(word);
    has_extreme |= extremes.contains(word);
    has_other |= !sure.contains(word) && !unsure.contains(word) && !extremes.contains(word) &&
                 !fillers.contains(word);
  }
  if (has_sure) return has_other ? Summary::perhaps : Summary::surely;
  const bool numbered = text.find_first_of("0123456789") != std::string::npos;
  if (numbered || !(has_unsure || has_extreme)) return Summary::no;
  return has_other && !has_unsure ? Summary::extreme : Summary::perhaps;
}

/// As pandas heads a pivot table's margin.
bool may_be_margin(std::string_view label) {
  return lowercase(label) == "all" || lowercase(label) == "overall";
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

/// Half a unit of its last decimal. A whole number may be exact, and gets none.
double rounding_of(std::string_view cell) {
  const std::size_t mark = cell.find_first_of(".,");
  if (mark == cell.npos || cell.find_first_of("eE") != cell.npos) return 0;
  return 0.5 * std::pow(0.1, cell.size() - mark - 1);
}

/// The sums of a table's columns.
class Totals {
 public:
  explicit Totals(const Columns& columns) : columns_(columns) {}

  void add(const Row& row) {
    for (const auto& [role, column] : columns_) {
      const double value = cell_value(cell_in(row, column.place)).value_or(NAN);
      if (std::isnan(value)) continue;
      Total& total = totals_[column.place];
      total = {total.sum + value, total.size + std::abs(value), total.count + 1};
    }
  }

  /// Whether its numbers are those, or the means, to within their rounding.
  bool are_in(const Row& row) const {
    const auto match = [&](bool means) {
      return std::ranges::all_of(totals_, [&](const auto& entry) {
        const auto& [sum, size, count] = entry.second;
        const std::string_view cell = cell_in(row, entry.first);
        const double times = means ? count : 1;
        return std::abs(cell_value(cell).value_or(NAN) * times - sum) <=
               0.005 * size + rounding_of(cell) * times;
      });
    };
    return !totals_.empty() && (match(false) || match(true));
  }

 private:
  struct Total {
    double sum = 0;
    double size = 0;
    double count = 0;
  };
  const Columns& columns_;
  std::map<std::size_t, Total> totals_;
};

/// A word such as "avg" may start a row that sums up others, or be a point's tag.
class Summaries {
 public:
  Summaries(const Table& table, std::size_t first_row, const Columns& columns,
            std::optional<std::size_t> name_column)
      : table_(table), columns_(columns), name_column_(name_column), totals_(columns) {
    std::string_view last;
    for (const Row row : table.rows(first_row)) {
      if (row.blank() || !has_position(row, columns)) continue;
      const std::string_view label = label_of(row);
      if (as_summary(label) != Summary::no) {
        ++labels_[label].rows;
        labels_[label].runs |= label == last;
        labels_[label].fits_above = plain_names_.empty() || totals_.are_in(row);
      } else if (!may_be_margin(row[0])) {
        plain_names_.insert(cell_in(row, name_column));
        patterns_.insert(pattern_of(cell_in(row, name_column)));
        totals_.add(row);
        last_plain_line_ = row.line;
      }
      last = label;
    }
  }

  bool contain(const Row& row, bool after_summary) const {
    const std::string_view label = label_of(row);
    const Summary summary = as_summary(label);
    if (summary == Summary::no) return may_be_margin(row[0]) && totals_.are_in(row);
    if (!has_position(row, columns_)) return true;
    const auto [rows, runs, fits_above] = labels_.at(label);
    if (runs && plain_names_.empty()) return false;  // There is nothing to sum up.
    const std::string_view name = cell_in(row, name_column_);
    const std::optional<double> number = cell_value(name);
    // The mean of ids is seldom whole.
    const bool named =
        as_summary(name) == Summary::no && (!number || *number == std::floor(*number));
    if (rows == 1 && summary == Summary::surely && totals_.are_in(row)) return true;
    if (rows == 1 && summary == Summary::extreme && !after_summary && has_own_number(row))
      return false;
    if (named) {
      // The least and the greatest name repeat a point's.
      const bool like_others =
          patterns_.contains(pattern_of(name)) && (rows > 1 || !plain_names_.contains(name));
      if (runs ? like_others || summary != Summary::surely : like_others && !number) return false;
    } else if (rows == 1 && (summary == Summary::surely || after_summary)) {
      // Among the points, a summary is of those above it.
      if (after_summary || fits_above || row.line > last_plain_line_) return true;
    }
    bad_input(
        "line {}: \"{}\" may name a point or sum up the others; remove that line, or rename it",
        row.line, excerpt(label));
  }

 private:
  struct Label {
    std::size_t rows = 0;
    bool runs = false;  ///< Whether two rows in succession have it.
    bool fits_above = false;
  };

  /// The least or the greatest of some rows has none.
  bool has_own_number(const Row& row) const {
    constexpr std::size_t most_labels = 100;
    return labels_.size() <= most_labels && std::ranges::any_of(columns_, [&](const auto& column) {
             const auto size_in = [&](const Row& one) {
               return std::abs(cell_value(cell_in(one, column.second.place)).value_or(NAN));
             };
             const std::string_view cell = cell_in(row, column.second.place);
             const double slack = rounding_of(cell) > 0 ? rounding_of(cell) : 0.5;
             const auto repeats = [&](const Row& other) {
               return other.line != row.line &&
                      std::abs(size_in(other) - size_in(row)) <= 1.01 * slack;
             };
             return !std::isnan(size_in(row)) && std::ranges::none_of(table_.rows(), repeats);
           });
  }

  /// Its first cell that is filled, or its name.
  std::string_view label_of(const Row& row) const {
    const auto cells = row.cells();
    const std::string_view first = *std::ranges::find_if_not(cells, &std::string_view::empty);
    return as_summary(first) == Summary::no ? cell_in(row, name_column_) : first;
  }

  const Table& table_;
  const Columns& columns_;
  std::optional<std::size_t> name_column_;
  std::size_t last_plain_line_ = 0;
  std::map<std::string_view, Label> labels_;  ///< Of rows with a position.
  std::set<std::string_view> plain_names_;
  WordSet patterns_;
  Totals totals_;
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

}  // namespace

std::vector<Row> rows_of_points(const Table& table, std::size_t first_row, const Columns& columns,
                                std::optional<std::size_t> name_column) {
  const Row above = table[first_row - 1];
  const Remarks remarks(table, first_row, columns);
  const Summaries summaries(table, first_row, columns, name_column);
  std::vector<Row> rows;
  bool summary = false;
  for (const Row row : table.rows(first_row)) {
    if (row.blank() || std::ranges::equal(row.cells(), above.cells())) continue;
    if (table.has_remarks() && remarks.contain(row)) continue;
    summary = summaries.contain(row, summary);
    if (summary) continue;
    if (std::ssize(rows) == most_electrodes) {
      bad_input("it is past the limit of {} electrodes", most_electrodes);
    }
    rows.push_back(row);
  }
  return rows;
}

std::optional<bool> flag_in(std::string_view cell) {
  static const WordSet yes{"true",     "t",        "yes",  "y",  "on",   "ok", "valid",
                           "accepted", "included", "wahr", "ja", "vrai", "oui"};
  static const WordSet no{"false",    "f",        "no",     "n",    "off",  "invalid",
                          "rejected", "excluded", "falsch", "nein", "faux", "non"};
  if (yes.contains(lowercase(cell)) || cell_value(cell) == 1.0) return true;
  if (no.contains(lowercase(cell)) || cell_value(cell) == 0.0) return false;
  return std::nullopt;
}

bool is_flagged_true(const Row& row, std::size_t column) {
  const std::string_view cell = cell_in(row, column);
  if (const auto flag = flag_in(cell)) return *flag;
  bad_input("line {}, column {}: \"{}\" does not say whether the point is valid; write 1 or 0",
            row.line, column + 1, excerpt(cell));
}

}  // namespace adhex::formats
