#include "protocol/rays.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/hash.hpp"
#include "model/larchmont.hpp"
#include "protocol/work_meter.hpp"

namespace adhex {
namespace {

constexpr int parts_on_a_side = 12;
constexpr Box grid_parts{{}, {parts_on_a_side, parts_on_a_side, parts_on_a_side}};

double dot_product(const Point& a, const Point& b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
}

Point way_between(const Point& from, const Point& to) {
  return {to[0] - from[0], to[1] - from[1], to[2] - from[2]};
}

/// No client sees the built-in tissue, so this samples it as one would.
std::vector<SpeedSample> larchmont_speeds(const Grid& grid) {
  std::vector<SpeedSample> samples;
  for (std::size_t i = 0; i < SpeedSample::in_a_job; ++i) {
    const Index cell = grid.box().cell(mix(i + 1) % grid.box().size());
    samples.push_back({grid.position(cell), model::larchmont_fibre(cell[2], grid.shape[2]),
                       model::larchmont_front_along, model::larchmont_front[2]});
  }
  return samples;
}

}  // namespace

Rays::Rays(const Job& job)
    : typical_(job.larchmont_seed ? model::larchmont_front : job.provenance.appraisal.front_speed),
      samples_(job.larchmont_seed ? larchmont_speeds(job.problem.grid)
                                  : job.provenance.appraisal.speeds),
      origin_(job.problem.grid.position({})) {
  samples_.resize(std::min(samples_.size(), SpeedSample::in_a_job));
  std::erase_if(samples_, [](const SpeedSample& sample) {
    return !(sample.along > 0 && sample.across > 0) ||
           !std::isfinite(dot_product(sample.at, sample.at) +
                          dot_product(sample.fibre, sample.fibre));
  });
  if (samples_.empty()) return;
  for (SpeedSample& sample : samples_) {
    const double length = std::sqrt(dot_product(sample.fibre, sample.fibre));
    for (double& x : sample.fibre) x = length > 0 ? x / length : 0;
  }
  const Grid& grid = job.problem.grid;
  for (int axis = 0; axis < 3; ++axis)
    part_size_[axis] = grid.shape[axis] * grid.spacing[axis] / parts_on_a_side;
  count_work(std::chrono::nanoseconds(3 * grid_parts.size() * samples_.size()));
  grid_parts.for_each([&](Index part) {
    Point middle = origin_;
    for (int axis = 0; axis < 3; ++axis) middle[axis] += (part[axis] + 0.5) * part_size_[axis];
    const auto distance = [&](const SpeedSample& sample) {
      const Point way = way_between(middle, sample.at);
      return dot_product(way, way);
    };
    nearest_.push_back(std::ranges::min_element(samples_, {}, distance) - samples_.begin());
  });
}

double Rays::travel(const Point& from, const Point& to) const {
  const Point way = way_between(from, to);
  if (nearest_.empty()) {
    const Point times{way[0] / typical_[0], way[1] / typical_[1], way[2] / typical_[2]};
    return std::sqrt(dot_product(times, times));
  }
  double sum = 0;
  for (int look = 0; look < looks(); ++look) {
    Index part{};
    for (int axis = 0; axis < 3; ++axis) {
      const double at = from[axis] - origin_[axis] + way[axis] * (look + 0.5) / looks();
      part[axis] = static_cast<int>(std::clamp(at / part_size_[axis], 0.0, parts_on_a_side - 1.0));
    }
    const SpeedSample& here = samples_[nearest_[grid_parts.index(part)]];
    const double along = std::pow(dot_product(way, here.fibre), 2);
    const double across = std::max(dot_product(way, way) - along, 0.0);
    sum += std::sqrt(along / (here.along * here.along) + across / (here.across * here.across));
  }
  return sum / looks();
}

}  // namespace adhex
