// What a recording's headings, title and attributes say of its clock and its unit.
#pragma once

#include "formats/inputs/reporter.hpp"
#include "formats/job_file.hpp"

namespace adhex::formats {

/// A table's evenly spaced column headed as a time becomes its axis "time".
Array with_clock_as_axis(Array array, std::optional<double> interval);

/// Times with no unit are in ms, or in s if that makes them `interval` ms apart. So 0, 1, 2, ...
/// is a clock of 1 kHz, and no count of samples. Fractions that label the rows are such times.
void settle_clock(Array& array, std::optional<double> interval);

/// Its stated unit. Or else the one that all its names have, as in "V1_uV", or that its title
/// gives, as in "units: uV". Empty if there is none.
std::string voltage_unit_of(const Array& array, const Reporter& reporter);

/// Names that all end as "I_V" does may give the unit or the quantity. They are refused if the
/// values are small enough for volts.
void refuse_unsure_volts(const Array& array);

/// Refuses a stated sampling whose samples are not `interval` ms apart, and doubts what may be one.
/// An axis of times holds against it, since it may be from before the values were resampled.
void weigh_sampling(const Array& array, double interval, const Reporter& reporter);

/// Doubts numbers of samples that are not 0, 1, 2, ..., as pandas leaves them when it drops rows.
/// `rows` has time as its last axis.
void weigh_sample_numbers(const Array& rows, const TimeSpec& time, const Reporter& reporter);

}  // namespace adhex::formats
