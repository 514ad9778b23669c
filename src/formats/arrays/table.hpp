// Text in rows and columns, as spreadsheets and scripts save it. A cell costs four bytes beside its
// text, so a table takes a small multiple of its file's size.
#pragma once

#include <cstdint>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace adhex::formats {

/// A view of some cells of a table.
struct Row {
  std::size_t line = 0;  ///< From 1.
  const char* text = nullptr;
  std::span<const std::uint32_t> bounds;  ///< Where each cell starts, and where the last one ends.

  std::size_t size() const { return bounds.size() - 1; }
  std::string_view operator[](std::size_t i) const {
    return {text + bounds[i], bounds[i + 1] - bounds[i]};
  }
  auto cells() const {
    return std::views::iota(std::size_t{0}, size()) |
           std::views::transform([row = *this](std::size_t i) { return row[i]; });
  }
  /// The cells from `first` up to `end`, as far as it has them.
  Row part(std::size_t first, std::size_t end = SIZE_MAX) const;
  /// Its size without the empty cells at its end.
  std::size_t filled() const;
  bool blank() const { return bounds.front() == bounds.back(); }
  /// Whether it starts with '#', and that is no spreadsheet's error.
  bool is_remark() const;
  /// Its cells as one line of a title.
  std::string joined() const;
  /// A header's cells, without the '#' that may start it.
  std::vector<std::string> headings() const;
};

class Table {
 public:
  /// Splits at one of ; tab | , and spaces. No row is without cells.
  static Table split(std::string_view text);

  void add_cell(std::string_view cell);
  void end_row(std::size_t line);

  std::size_t size() const { return rows_.size() - 1; }
  Row operator[](std::size_t i) const;
  auto rows(std::size_t first = 0) const {
    return std::views::iota(first, size()) |
           std::views::transform([this](std::size_t i) { return (*this)[i]; });
  }
  /// Whether spaces set the cells apart, so that none can be empty or have two words.
  bool spaced() const { return spaced_; }
  /// A table in memory has none.
  bool has_remarks() const { return has_remarks_; }

 private:
  struct RowEnd {
    std::uint32_t line;
    std::uint32_t cells;  ///< Up to and with this row's.
  };

  std::string text_;
  std::vector<std::uint32_t> bounds_{0};
  std::vector<RowEnd> rows_{{0, 0}};
  bool spaced_ = false;
  bool has_remarks_ = false;
};

/// A cell's number, with a decimal point or comma. The marks for a missing value give NaN, and
/// other text nothing.
std::optional<double> cell_value(std::string_view cell);

/// Reads cells that must be numbers. It refuses a table that has both decimal marks, because one
/// of them may then separate thousands.
class NumberReader {
 public:
  double read(const Row& row, std::size_t column);
  /// Refuses a table whose every mark may separate thousands, if a column has numbers on both
  /// sides of 1,000 when it is read so.
  void finish() const;

 private:
  struct Column {
    bool has_hundreds = false;   ///< With no mark.
    std::string_view thousands;  ///< One of 1,000 to 9,999.
  };
  std::vector<Column> columns_;
  bool has_decimals_ = false;  ///< Whether a number can't be read so.
  char mark_ = 0;
  std::size_t mark_line_ = 0;
};

}  // namespace adhex::formats
