// A flag says whether a point or a value counts, as a column "valid" or "rejected" does. It is the
// same in a table and beside an array.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string_view>

#include "formats/arrays/spellings.hpp"

namespace adhex::formats {

/// What a yes does to its point.
enum class FlagSense : std::uint8_t { keeps, drops };

/// The different cells of a column, as far as they are needed to tell whether they are flags.
class FlagCells {
 public:
  /// False once there are so many that further ones tell nothing.
  bool add(std::string_view cell);
  const std::set<std::string>& all() const { return cells_; }

 private:
  std::set<std::string> cells_;
};

/// Whether it has a word such as "valid", "exclude" or "flag".
bool may_head_flags(const std::string& heading);

/// Nothing if the column holds no flags, or those of a column in `headings` that is not used, as
/// "voltage valid" does. Refuses flags that may or may not leave points out.
std::optional<FlagSense> sense_of_flags(const std::string& heading, const FlagCells& cells,
                                        const Words& headings = {});

/// For a column that has no sense: whether it tells some points from the others as a flag does,
/// under a heading that is not known to describe them, as "scar" does.
bool may_be_unknown_flags(const std::string& heading, const FlagCells& cells,
                          const Words& headings = {});

/// Whether a word says where a point is, what was found there, or which one it is.
bool describes_points(const std::string& word);

/// Whether there are some, and each is 0, 1 or NaN.
bool are_marks(const std::vector<double>& values);

/// Nothing if the cell does not say.
std::optional<bool> flag_keeps(std::string_view cell, FlagSense sense);

}  // namespace adhex::formats
