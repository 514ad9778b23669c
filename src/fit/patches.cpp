#include "fit/patches.hpp"

#include <algorithm>
#include <cmath>
#include <map>

namespace adhex::fit {
namespace {

// The figures behind these limits are in journal/patches.md.

constexpr double least_side = 2;  // mm
/// Of the usual distance to a point's farthest neighbour.
constexpr double reaches_in_side = 5;
/// Neighbours' residuals may correlate by this, and chance adds the second over the root of their
/// number. That is six deviations, since a map may have a million patches.
constexpr double patch_correlation = 0.12;
constexpr double patch_correlation_by_chance = 3;
/// Of the simulated times' deviation. A slowness that is off by this is a conductivity that is off
/// by twice as much.
constexpr double steepest_shape = 0.1;
/// ms. Round a site the times hardly differ, and its outline leaves a shape up to this.
constexpr double least_shape = 0.2;

Index patch_at(const Point& position, double side) {
  constexpr double farthest = 1e9;
  Index place;
  for (int axis = 0; axis < 3; ++axis)
    place[axis] =
        static_cast<int>(std::clamp(std::floor(position[axis] / side), -farthest, farthest));
  return place;
}

/// Weighted, with r a residual, m its neighbours' mean, and t a simulated time.
class PatchSums {
 public:
  void add(const model::Residual& point, double around) {
    if (w_ == 0) first_ = point;
    const double r = point.value() - first_.value();
    const double m = around - first_.value();
    const double t = point.simulated - first_.simulated;
    const double w = point.weight;
    w_ += w;
    ww_ += w * w;
    r_ += w * r;
    m_ += w * m;
    t_ += w * t;
    rr_ += w * r * r;
    rm_ += w * r * m;
    tt_ += w * t * t;
    for (int axis = 0; axis < 3; ++axis) place_[axis] += w * point.position[axis];
  }

  std::optional<Patches::Worst> if_unexplained() const {
    const double shared = (rm_ - r_ * m_ / w_) / w_;
    const double all = (rr_ - r_ * r_ / w_) / w_;
    const double of_times = (tt_ - t_ * t_ / w_) / w_;
    const double by_noise = patch_correlation + patch_correlation_by_chance * std::sqrt(ww_) / w_;
    const bool matters =
        shared > std::max(steepest_shape * steepest_shape * of_times, least_shape * least_shape);
    if (!matters || by_noise >= 1 || shared <= by_noise * all) return std::nullopt;
    return Patches::Worst{std::sqrt(shared), {place_[0] / w_, place_[1] / w_, place_[2] / w_}};
  }

 private:
  model::Residual first_;  ///< The sums count from it, and so keep their digits.
  double w_ = 0, ww_ = 0, r_ = 0, m_ = 0, t_ = 0, rr_ = 0, rm_ = 0, tt_ = 0;
  Point place_{};
};

}  // namespace

Patches Patches::among(std::span<const model::Residual> points, std::span<const double> around,
                       double reach) {
  Patches found;
  found.side_ = least_side;
  while (found.side_ < reaches_in_side * reach) found.side_ *= 2;
  std::map<Index, PatchSums> patches;
  auto last = patches.end();
  for (std::size_t i = 0; i < points.size(); ++i) {
    const Index place = patch_at(points[i].position, found.side_);
    if (last == patches.end() || last->first != place) last = patches.try_emplace(place).first;
    last->second.add(points[i], around[i]);
  }
  for (const auto& [place, sums] : patches) {
    const std::optional<Worst> shape = sums.if_unexplained();
    if (!shape) continue;
    found.places_.push_back(place);
    if (shape->fields() > found.worst_.fields()) found.worst_ = *shape;
  }
  return found;
}

// The eight cubes round the origin are never joined.
void Patches::add(const Patches& other, std::size_t most) {
  if (other.empty()) return;
  Patches added = other;
  if (empty()) side_ = other.side_;
  added.widen_to(side_);
  widen_to(added.side_);
  places_.insert(places_.end(), added.places_.begin(), added.places_.end());
  widen_to(side_);
  while (count() > std::max<std::size_t>(most, 8)) widen_to(2 * side_);
  if (other.worst_.fields() > worst_.fields()) worst_ = other.worst_;
}

void Patches::widen_to(double side) {
  for (; side_ < side; side_ *= 2) {
    for (Index& place : places_) {
      for (int axis = 0; axis < 3; ++axis) place[axis] >>= 1;
    }
  }
  std::ranges::sort(places_);
  places_.erase(std::ranges::unique(places_).begin(), places_.end());
}

bool Patches::are_near(const Point& position) const {
  const Index own = patch_at(position, side_);
  bool near = false;
  Box{own - Index{1, 1, 1}, own + Index{2, 2, 2}}.for_each(
      [&](Index place) { near = near || std::ranges::binary_search(places_, place); });
  return near;
}

}  // namespace adhex::fit
