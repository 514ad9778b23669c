// A recording, or a cotangent, with a row for each receiver or lead and a column for each time.
#pragma once

#include "formats/inputs/trace_rows.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

/// The values of a matrix in C order. One of a single row may come as a vector.
Values read_rows(const ArrayPtr& array, std::int64_t rows, std::string_view wanted);

struct Waveforms {
  /// What messages call a row and a column.
  struct Nouns {
    std::string_view row;
    std::string_view column;
  };
  static constexpr Nouns of_receivers{"receiver", "step"};
  static constexpr Nouns of_leads{"lead", "sample"};

  std::string name;
  Nouns nouns = of_receivers;
  Values values;
  std::size_t columns = 0;
  bool has_blanks = false;  ///< A table's padding would shift its times.

  /// In the order of `listed`.
  static Waveforms read(const FieldSpec& spec, ArrayShelf& shelf, const ListedReceivers& listed,
                        Nouns nouns);

  /// Fills these rows with NaN.
  void blank(const std::vector<std::size_t>& rows);
  /// Of a recording whose columns are `stride` steps apart.
  void note_length(const model::Problem& problem, std::size_t stride, Notes& notes) const;
  /// Makes each row `length` long, with its values `stride` apart and NaN between and after them.
  void spread_out(std::size_t stride, std::size_t length);
  void check_values(const model::Beat& beat, bool is_recording, const model::Term& term = {}) const;
};

}  // namespace adhex::setup
