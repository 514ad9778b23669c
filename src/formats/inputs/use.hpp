// What a job takes an array for. That decides its unit, its marks, and which of its gaps matter.
#pragma once

#include <compare>
#include <string>

#include "formats/inputs/reporter.hpp"
#include "formats/job_file.hpp"

namespace adhex::formats {

struct Use {
  /// Those up to `factors` have a value for each cell, though `times` may list electrodes.
  enum Kind : std::uint8_t {
    mask,
    labels,
    parameter,
    fibres,
    times,
    factors,
    positions,
    recording,
    wavelet,
    trace_factors
  };
  Kind kind = factors;
  std::string unit;                 ///< Of a parameter or a recording, if it has one.
  bool positive = false;            ///< Whether it is a parameter that can't be 0.
  std::optional<double> interval;   ///< Between the values of a wavelet or a recording, if given.
  bool weighted = false;            ///< Whether recorded times have weights under a key.
  bool is_absolute = false;         ///< Whether it is signals whose size no gain makes up for.
  std::optional<LaterTimes> later;  ///< Set for times that are not those of activation.
  std::string other_level;          ///< For those, other_level_in() their file's name.
  bool is_replaced = false;         ///< Whether it is a map of times that the job no longer has.

  bool is_field() const { return kind <= factors; }
  bool is_recorded() const { return kind == times || kind == recording; }
  int components() const { return kind == fibres ? 3 : 1; }
  auto operator<=>(const Use&) const = default;
};

/// "APD50" in "maps.mat:APD50". Empty unless it names a level of repolarisation other than 90%.
std::string other_level_in(const std::string& name);

Use use_of(const FieldSpec& spec, const JobFile& file);

/// `grid` is as much of the grid as is known.
ArrayPtr read_for(const FieldSpec& spec, Array array, const JobFile& file, const GridSpec& grid,
                  const Reporter& reporter);

}  // namespace adhex::formats
