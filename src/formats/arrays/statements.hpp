// What a file says beside its values. Titles, attributes and neighbouring variables all become the
// lines of Array::title. A line has one of a few exact forms, or else it is not understood, and the
// job must describe the input: see inputs/declaration.hpp. So a missing form never costs an answer.
#pragma once

#include <cstdint>

#include "formats/arrays/conventions.hpp"
#include "formats/arrays/spellings.hpp"

namespace adhex::formats {

struct Statement {
  enum Kind : std::uint8_t {
    unknown,
    harmless,
    sampling,
    interval,  ///< As "dt = 2", which may also be a pacer's or a solver's.
    units,
    frame
  };
  Kind kind = unknown;
  std::vector<double> intervals;  ///< In ms, for each unit that it may have, the likeliest first.
  Words words;                    ///< The units, or "RAS" or "LPS".
};

Statement read_statement(const std::string& line);

/// The first name of a list, as "I" of "leads: I".
std::string without_key_of_names(const std::string& cell);

/// Whether a value under this name would be a rate, a unit, a frame, a gain or an offset.
bool is_key_of_statement(const std::string& name);

/// The parts of a name between its marks.
Words tokens_of(const std::string& name);

/// The units, rates, intervals and frames that the name of a file or an array may give, each as a
/// line that read_statement() understands; and the word "frames".
Words hints_in(const std::string& name);

/// "uV" from "UV", "µV" or "microvolts". Empty unless it is a known unit of voltage.
std::string as_voltage_unit(const std::string& word);

/// Whether it only says what kind of thing was recorded, as "ecg" and "lead" do.
bool is_plain_word(const std::string& word);

/// An attribute, or another variable of the file. One that was not read has only its name.
/// Under the name `own_name_key`, it is the array's own name.
struct Remark {
  std::string name;
  std::vector<double> numbers;
  Words texts;
  bool may_be_stale = false;  ///< xarray keeps attributes as they are when it reorders values.
};

/// Whether a reader or its library has dealt with this attribute of an array, or of a group.
bool is_read_elsewhere(const std::string& attribute, bool of_array);

/// How many values of another variable to read. Nothing for a matrix of numbers, or a long list
/// that follows no axis of `own`: those are arrays in their own right, and say nothing of this one.
/// 0 for one that may be this one's clock or calibration.
std::optional<std::int64_t> values_to_read(const std::string& name, const Shape& shape,
                                           bool is_text, const Shape& own);

/// Text as MATLAB stores it: a number for each letter, with `rows` texts side by side.
Words rows_of_codes(const std::vector<double>& codes, std::size_t rows);

/// Adds them to the title. A text for each row or column of a matrix becomes a coordinate.
void take_remarks(const std::vector<Remark>& remarks, const Shape& shape, Metadata& metadata);

/// What starts the line that gives an array's name within its file.
constexpr std::string_view own_name_key = "stored under the name ";

/// With that line if the name has hints, which are weighed as those of the file's name are.
Array with_own_name(Array array, const std::string& name);

/// For the formats that have no other metadata.
Array with_remarks(Array array, const std::vector<Remark>& remarks);

}  // namespace adhex::formats
