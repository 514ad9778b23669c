#include "formats/inputs/sample_values.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <span>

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

bool starts_with_settings(const Array& array, const std::function<double(double)>& scale) {
  constexpr std::int64_t most_rows = 4;
  constexpr std::int64_t steps_compared = 8;
  const Array& table = array.trimmed ? *array.trimmed : array;
  if ((array.headings.empty() && array.lists.empty()) || table.view.shape.size() != 2) return false;
  const std::int64_t rows = table.view.shape[0];
  const std::int64_t width = table.view.shape[1];
  const std::vector<double> values = all_values(table);
  const auto cells_of = [&](std::int64_t row) {
    return std::span(values).subspan(row * width, width);
  };
  const auto is_rest = [&](double value) {
    return value == 0 || (scale && std::abs(scale(value)) <= 1e-6 * std::abs(scale(0)));
  };
  const auto is_whole = [](double value) { return value == std::floor(value); };
  for (std::int64_t row = 0; row < most_rows && 2 * row + 3 < rows; ++row) {
    const auto cells = cells_of(row);
    if (std::ranges::all_of(cells, is_rest))
      return row > 0 && width > 2 && std::ranges::none_of(cells_of(row - 1), is_rest);
    // One figure throughout needs less of a step, and none if it counts the rows below.
    const bool is_one_figure = std::ranges::count(cells, cells[0]) == width;
    if (is_one_figure && cells[0] == static_cast<double>(rows - row - 1)) return true;
    std::int64_t apart = 0;
    for (std::int64_t i = 0; i < width; ++i) {
      const auto step = [&](std::int64_t from) {
        return std::abs(cells_of(from + 1)[i] - cells_of(from)[i]);
      };
      double usual = 0;
      for (std::int64_t from = row + 1; from <= row + steps_compared && from + 1 < rows; ++from)
        usual = std::fmax(usual, step(from));
      apart += step(row) > (is_one_figure && width > 2 ? std::abs(cells[0]) / 2 : 5 * usual);
    }
    if (4 * apart > 3 * width) return true;
    if (width <= 2 && !std::ranges::all_of(cells, is_whole)) break;  // It may be an upstroke.
  }
  return false;
}

std::optional<std::string> unlike_millivolts(const Array& array) {
  constexpr double fewest_counts = 10;
  constexpr double most_millivolts = 200;
  double most = 0;
  bool are_whole = true;
  for (const double value : all_values(array)) {
    most = std::fmax(most, std::abs(value));
    are_whole &= !(value > std::floor(value));
  }
  if (most <= (are_whole ? fewest_counts : most_millivolts) || !std::isfinite(most)) return {};
  return fmt::format("{} up to {:.4g}, unlike any in mV", are_whole ? "whole numbers" : "values",
                     most);
}

}  // namespace adhex::formats
