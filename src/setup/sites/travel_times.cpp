#include "setup/sites/travel_times.hpp"

#include <numeric>
#include <queue>

#include "formats/parallel.hpp"
#include "model/numbers/math.hpp"
#include "setup/cutters/distances.hpp"
#include "setup/doubts/sketch.hpp"

namespace adhex::setup {
namespace {

constexpr std::size_t most_candidates = 1200;
constexpr std::ptrdiff_t near_candidates = 32;
constexpr int most_blurs = 16;
/// The share of the nodes that may lie beyond the longest time, as in dense scar.
constexpr double beyond_longest = 0.005;

using Diffusivities = std::vector<CoarseHeart::Tensor>;

/// A front is as thick as a fast layer, which the slower tissue beside it then holds back.
Diffusivities blurred(const CoarseHeart& heart, double blur) {
  const std::vector<CoarseHeart::Node>& nodes = heart.nodes;
  Diffusivities values;
  for (const CoarseHeart::Node& node : nodes) values.push_back(node.diffusivity);
  const double in_sides = blur / heart.side;
  const int passes = std::min(static_cast<int>(1.5 * in_sides * in_sides) + 1, most_blurs);
  for (int pass = 0; pass < passes; ++pass) {
    const Diffusivities before = values;
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      double total = nodes[i].mass;
      for (const int other : nodes[i].neighbours) {
        const double apart = distance(nodes[i].place, nodes[other].place) / blur;
        const double weight = nodes[other].mass * model::exp(-passes * apart * apart / 2);
        total += weight;
        for (std::size_t part = 0; part < values[i].size(); ++part)
          values[i][part] += weight / total * (before[other][part] - values[i][part]);
      }
    }
  }
  return values;
}

/// The root of way' D^-1 way, for the mean D of the two.
double length_in(const CoarseHeart::Tensor& one, const CoarseHeart::Tensor& other, Point way) {
  CoarseHeart::Tensor mean{};
  for (std::size_t i = 0; i < mean.size(); ++i) mean[i] = (one[i] + other[i]) / 2;
  const auto [xx, yy, zz, xy, xz, yz] = mean;
  const auto [x, y, z] = way;
  const Point first{yy * zz - yz * yz, xz * yz - xy * zz, xy * yz - xz * yy};
  const double form = first[0] * x * x + (xx * zz - xz * xz) * y * y + (xx * yy - xy * xy) * z * z +
                      2 * (first[1] * x * y + first[2] * x * z + (xy * xz - xx * yz) * y * z);
  return std::sqrt(std::abs(form / (xx * first[0] + xy * first[1] + xz * first[2])));
}

class Paths {
 public:
  Paths(const CoarseHeart& heart, const Diffusivities& diffusivities, double speed)
      : links_(heart.nodes.size()) {
    for (std::size_t i = 0; i < links_.size(); ++i) {
      for (const int other : heart.nodes[i].neighbours) {
        const Point& from = heart.nodes[i].place;
        const Point& to = heart.nodes[other].place;
        const double length = length_in(diffusivities[i], diffusivities[other],
                                        {to[0] - from[0], to[1] - from[1], to[2] - from[2]});
        links_[i].emplace_back(length / speed, other);
      }
    }
  }

  /// ms, by Dijkstra's rule. A node that no path reaches has infinity.
  std::vector<float> from(int node) const {
    std::vector<float> times(links_.size(), INFINITY);
    std::priority_queue<Link, std::vector<Link>, std::greater<>> front;
    for (front.emplace(times[node] = 0, node); !front.empty();) {
      const auto [time, reached] = front.top();
      front.pop();
      if (time > times[reached]) continue;
      for (const auto& [length, next] : links_[reached]) {
        if (time + length < times[next]) front.emplace(times[next] = time + length, next);
      }
    }
    return times;
  }

 private:
  using Link = std::pair<float, int>;  ///< A time, and the node that it leads to.
  std::vector<std::vector<Link>> links_;
};

/// Each is the farthest from all before it, so any first few cover the region.
std::vector<int> spread_candidates(const CoarseHeart& heart) {
  Values gaps;
  for (const CoarseHeart::Node& node : heart.nodes)
    gaps.push_back(node.site_cells > 0 ? INFINITY : 0);
  std::vector<int> chosen;
  while (chosen.size() < most_candidates) {
    const auto farthest = std::ranges::max_element(gaps);
    if (*farthest == 0) break;
    const Point& site = heart.nodes[chosen.emplace_back(farthest - gaps.begin())].site;
    for (std::size_t i = 0; i < gaps.size(); ++i)
      gaps[i] = std::min(gaps[i], distance(site, heart.nodes[i].site));
  }
  return chosen;
}

double longest_time(const Paths& paths, std::span<const int> from) {
  constexpr std::size_t enough = 8;
  float longest = 0;
  for (const int node : from.first(std::min(enough, from.size()))) {
    std::vector<float> times = paths.from(node);
    std::erase(times, INFINITY);
    longest = std::max(longest, quantile(std::move(times), 1 - beyond_longest));
  }
  return longest;
}

}  // namespace

TravelTimes travel_times(const CoarseHeart& heart, double speed, double blur, int threads) {
  const Diffusivities diffusivities = blurred(heart, blur);
  const Paths paths(heart, diffusivities, speed);
  const std::vector<int> nodes = spread_candidates(heart);
  const auto speed_at = [&](int node) {
    const CoarseHeart::Tensor& own = diffusivities[node];
    return speed * std::sqrt((own[0] + own[1] + own[2]) / 3);
  };
  TravelTimes travel{.candidates = std::vector<TravelTimes::Candidate>(nodes.size()),
                     .tick = longest_time(paths, nodes) / TravelTimes::longest,
                     .speed = median(values_of(nodes, speed_at))};
  if (!(travel.tick > 0)) return travel;
  parallel_for(nodes.size(), threads, [&](std::size_t number) {
    TravelTimes::Candidate& candidate = travel.candidates[number];
    const std::vector<float> times = paths.from(candidate.node = nodes[number]);
    for (const double time : times) {
      candidate.ticks.push_back(static_cast<std::int16_t>(
          std::min<double>(time / travel.tick + 0.5, TravelTimes::longest)));
    }
    while (candidate.ticks.size() % TravelTimes::padding != 0)
      candidate.ticks.push_back(TravelTimes::longest);
    std::vector<int> others(nodes.size());
    std::iota(others.begin(), others.end(), 0);
    const auto end = others.begin() + std::min(near_candidates, std::ssize(others));
    std::ranges::partial_sort(others, end, {},
                              [&](int other) { return std::pair(times[nodes[other]], other); });
    candidate.near.assign(others.begin(), end);
  });
  return travel;
}

}  // namespace adhex::setup
