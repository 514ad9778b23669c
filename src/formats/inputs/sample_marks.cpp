#include "formats/inputs/sample_marks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "formats/arrays/elements.hpp"

namespace adhex::formats {
namespace {

/// The last three are the least numbers of 16, 24 and 32 bits.
constexpr std::array<double, 7> sample_marks{-999,   -9999,    -10000,       -99999,
                                             -32768, -8388608, -2147483648.0};

/// Whether chance can't explain `count` of them, given how many values lie within 100 of it.
bool is_too_common(double mark, std::size_t count, const ArrayView& view) {
  std::size_t near = 0;
  for_each_stored(view, [&](double value) { near += std::abs(value - mark) <= 100 ? 1 : 0; });
  return near == count ? count > 1 : count > 3 + near / 50;
}

/// A mark is known by its stored number, before any scale.
Array with_mark_as_nan(Array array, double mark) {
  if (array.trimmed)
    array.trimmed = std::make_shared<Array>(with_mark_as_nan(*array.trimmed, mark));
  array.convert = [mark, scale = array.convert](double stored) -> double {
    if (stored == mark) return NAN;
    return scale ? scale(stored) : stored;
  };
  return array;
}

}  // namespace

Array without_sample_marks(Array array, const Reporter& reporter) {
  std::map<double, std::size_t> counts;
  double largest_other = 0;
  bool others_are_whole = true;
  for_each_stored(array.view, [&](double value) {
    if (value <= sample_marks.front() && std::ranges::count(sample_marks, value) > 0) {
      ++counts[value];
    } else if (std::isfinite(value)) {
      largest_other = std::max(largest_other, std::abs(value));
      others_are_whole &= value == std::floor(value);
    }
  });
  for (const auto& [mark, count] : counts) {
    const std::string finding = fmt::format("{} of its values are exactly {:.0f}", count, mark);
    if (largest_other < -mark / 2) {
      reporter.note(finding + ", and count as not recorded");
      array = with_mark_as_nan(std::move(array), mark);
    } else if (is_too_common(mark, count, array.view) ||
               (!others_are_whole && largest_other < -mark)) {
      reporter.doubt({"sample-marks", finding + R"(, which may mean "not recorded")",
                      "Write NaN for samples that are missing or clipped"});
    }
  }
  return array;
}

}  // namespace adhex::formats
