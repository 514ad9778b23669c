// The stated limits of users' files. Those of a job itself are in protocol/limits.hpp.
#pragma once

#include "protocol/limits.hpp"

namespace adhex::formats {

inline constexpr std::uint64_t most_array_values = 3 * limits::cells;
inline constexpr std::size_t most_job_file_bytes = 8 * limits::mebibyte;
/// Longer keys are recorded without their long lists, so that they crowd no job out of its record.
inline constexpr std::size_t most_recorded_bytes = limits::mebibyte / 4;
inline constexpr int deepest_job_file = 16;
inline constexpr std::size_t most_table_bytes = 64 * limits::mebibyte;
inline constexpr std::size_t most_title_rows = 2000;
inline constexpr std::size_t most_headings = 1 << 20;
inline constexpr std::int64_t most_electrodes = 1'000'000;
inline constexpr std::size_t most_unknowns = 8;
/// mm. How far an electrode may be moved, or a wall cell may look for a value.
inline constexpr double longest_reach = 50;

}  // namespace adhex::formats
