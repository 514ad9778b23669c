// Text in rows and columns, as spreadsheets and scripts save it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace adhex::formats {

struct Row {
  std::size_t line = 0;  ///< From 1.
  std::vector<std::string> cells;

  bool blank() const;
};

/// Splits at whichever of ; tab | , and spaces most lines have. No row is without cells.
std::vector<Row> split_table(std::string_view text);

/// A cell's number, with a decimal point or comma. The marks for a missing value give NaN, and
/// other text nothing.
std::optional<double> cell_value(std::string_view cell);

/// Reads cells that must be numbers. It refuses a table that has both decimal marks, because one
/// of them may then separate thousands.
class NumberReader {
 public:
  double read(const Row& row, std::size_t column);

 private:
  char mark_ = 0;
  std::size_t mark_line_ = 0;
};

}  // namespace adhex::formats
