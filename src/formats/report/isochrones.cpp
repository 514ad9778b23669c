#include "formats/report/isochrones.hpp"

#include <algorithm>
#include <cmath>

namespace adhex::formats {
namespace {

constexpr std::size_t most_segments = 3000;
using Pixel = std::array<int, 2>;

void add_square(const std::array<Pixel, 4>& corners, const std::array<double, 4>& values,
                Isochrone& line) {
  std::array<double, 4> ends{};
  std::size_t filled = 0;
  for (std::size_t from = 0; from < 4; ++from) {
    const std::size_t to = (from + 1) % 4;
    if ((values[from] < line.time) == (values[to] < line.time)) continue;
    const double share = (line.time - values[from]) / (values[to] - values[from]);
    for (const int i : {0, 1}) ends[filled++] = std::lerp(corners[from][i], corners[to][i], share);
    if (filled == ends.size()) line.segments.push_back(ends);
    filled %= ends.size();
  }
}

std::vector<Isochrone> march(const Plane& plane, const Values& pixels, const Values& times,
                             int stride) {
  std::vector<Isochrone> lines;
  for (const double time : times) lines.push_back({time});
  const auto [columns, rows] = plane.size;
  for (int row = 0; row + 1 < rows; row += stride) {
    for (int column = 0; column + 1 < columns; column += stride) {
      const int right = std::min(column + stride, columns - 1);
      const int top = std::min(row + stride, rows - 1);
      const std::array<Pixel, 4> corners{
          {{column, row}, {right, row}, {right, top}, {column, top}}};
      std::array<double, 4> values{};
      std::ranges::transform(corners, values.begin(),
                             [&](Pixel at) { return pixels[at[1] * plane.size[0] + at[0]]; });
      if (!std::ranges::all_of(values, [](double value) { return std::isfinite(value); })) continue;
      for (Isochrone& line : lines) add_square(corners, values, line);
    }
  }
  return lines;
}

}  // namespace

std::vector<Isochrone> isochrones(const Plane& plane, const Values& pixels, const Values& times) {
  for (int stride = 1;; stride *= 2) {
    std::vector<Isochrone> lines = march(plane, pixels, times, stride);
    std::size_t segments = 0;
    for (const Isochrone& line : lines) segments += line.segments.size();
    if (segments <= most_segments) return lines;
  }
}

}  // namespace adhex::formats
