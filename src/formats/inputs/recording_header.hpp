// What a recording's headings and coordinates say of its clock.
#pragma once

#include <cmath>

#include "formats/inputs/reporter.hpp"
#include "formats/job_file.hpp"

namespace adhex::formats {

inline bool is_the_interval(double stated, double interval) {
  return std::abs(stated - interval) <= 1e-3 * interval;
}

/// In ms. A clock that has no unit and shorter steps is in seconds, if no interval is known.
constexpr double shortest_interval = 0.02;

/// With only those columns, and the unit that they share. A table whose header has other rows than
/// names and units stays as it is.
Array with_columns(Array table, const std::vector<std::size_t>& kept);

/// A table's evenly spaced column headed as a time becomes its axis "time".
Array with_clock_as_axis(Array array, std::optional<double> interval);

/// Times with no unit are in ms, or in s if that makes them `interval` ms apart. So 0, 1, 2, ...
/// is a clock of 1 kHz, unless a rate is given. Fractions that label the rows are such times.
void settle_clock(Array& array, std::optional<double> interval);

/// Whether it has whole numbers, and no unit but an assumed one.
bool may_count_samples(const Axis& clock);

/// Doubts numbers of samples that are not 0, 1, 2, ..., as pandas leaves them when it drops rows.
/// `rows` has time as its last axis.
void weigh_sample_numbers(const Array& rows, const TimeSpec& time, const Reporter& reporter);

}  // namespace adhex::formats
