#include "formats/arrays/meshes.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "formats/arrays/elements.hpp"

namespace adhex::formats {
namespace {

using Places = std::vector<double>;

constexpr double rounding = 1e-5;  ///< Of a mesh's places, as a share of their span.

/// For each index of one axis, the least and the greatest place that a mesh has there.
struct Bounds {
  Places least;
  Places most;
};

/// Repeats are read once.
std::vector<Bounds> bounds_along_axes(const Array& mesh) {
  ArrayView once = mesh.view;
  std::vector<Bounds> bounds;
  for (std::size_t axis = 0; axis < once.shape.size(); ++axis) {
    if (once.strides[axis] == 0) once.shape[axis] = 1;
    bounds.push_back({Places(once.shape[axis], NAN), Places(once.shape[axis], NAN)});
  }
  Shape index(once.shape.size());
  for_each_stored(once, [&](double stored) {
    const double place = mesh.convert ? mesh.convert(stored) : stored;
    for (std::size_t axis = 0; axis < index.size() && !std::isnan(place); ++axis) {
      double& least = bounds[axis].least[index[axis]];
      double& most = bounds[axis].most[index[axis]];
      if (!(least <= place)) least = place;
      if (!(most >= place)) most = place;
    }
    for (std::size_t axis = index.size(); axis-- > 0 && ++index[axis] == once.shape[axis];)
      index[axis] = 0;
  });
  return bounds;
}

/// Gives evenly spaced places to the lines that are wholly hidden. False if the others have none.
bool fill_hidden(Places& places) {
  const auto is_seen = [](double place) { return !std::isnan(place); };
  if (std::ranges::all_of(places, is_seen)) return true;
  const auto first = std::ranges::find_if(places, is_seen) - places.begin();
  const auto last =
      places.rend() - std::ranges::find_if(places.rbegin(), places.rend(), is_seen) - 1;
  const double step = (places[last] - places[first]) / static_cast<double>(last - first);
  for (std::int64_t i = 0; i < std::ssize(places); ++i) {
    if (!is_seen(places[i])) places[i] = places[first] + step * static_cast<double>(i - first);
  }
  return !first_uneven(places);
}

}  // namespace

ArrayView broadcast(ArrayView view, const std::vector<int>& axes, const Shape& shape) {
  ADHEX_CHECK(axes.size() == view.shape.size());
  Shape strides(shape.size());
  for (std::size_t own = 0; own < axes.size(); ++own) {
    if (view.shape[own] == 1) continue;
    ADHEX_CHECK(view.shape[own] >= shape[axes[own]] && strides[axes[own]] == 0);
    strides[axes[own]] = view.strides[own];
  }
  view.shape = shape;
  view.strides = std::move(strides);
  return view;
}

bool are_whole(const Places& numbers) {
  return std::ranges::all_of(numbers, [](double number) { return number == std::floor(number); });
}

std::optional<std::size_t> first_uneven(const Places& places) {
  const double gaps = std::max(static_cast<double>(places.size()) - 1, 1.0);
  for (std::size_t i = 0; i < places.size(); ++i) {
    const double step = (places.back() - places.front()) / gaps;
    const double off = std::abs(places[i] - places[0] - step * static_cast<double>(i));
    if (!(off <= 0.01 * std::abs(step)) || (step == 0 && i > 0)) return i;
  }
  return std::nullopt;
}

std::optional<MeshLine> line_of(const Array& mesh) {
  if (std::ranges::count(mesh.view.shape, 0) > 0) return std::nullopt;
  const std::vector<Bounds> bounds = bounds_along_axes(mesh);
  double least = NAN;
  double most = NAN;
  for (const double place : bounds.front().least) least = std::fmin(least, place);
  for (const double place : bounds.front().most) most = std::fmax(most, place);
  if (!std::isfinite(most - least)) return std::nullopt;
  if (most - least <= 1e-12 * std::max(std::abs(most), 1.0)) return MeshLine{.places = {most}};
  std::vector<MeshLine> lines;
  for (int axis = 0; axis < std::ssize(bounds); ++axis) {
    const Bounds& along = bounds[axis];
    const auto agree = [&](double low, double high) {
      return !(high - low > rounding * (most - least));
    };
    if (std::ranges::equal(along.least, along.most, agree)) lines.push_back({axis, along.most});
  }
  if (lines.size() != 1 || !fill_hidden(lines.front().places)) return std::nullopt;
  return lines.front();
}

}  // namespace adhex::formats
