// The constants were measured: see journal/dense-reruns.md.
#include "model/band/paths.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.hpp"
#include "model/band/premises.hpp"
#include "model/grain.hpp"

namespace adhex::model {
namespace {

const Box around{{-1, -1, -1}, {2, 2, 2}};

double square_of(double x) { return x * x; }

/// The ms by which a cell's time changes with the logarithm of what drives it. A cell that waits
/// for long lingers near an unstable voltage, where any difference grows exponentially. One that
/// rises slowly belongs to a front that has nearly stopped. Both times are in upstrokes.
double sensitivity(double wait, double rise) {
  constexpr double usual_wait = 8;
  constexpr double growth_time = 25;
  constexpr double most_growth = 20;
  constexpr double slow_rise = 18;
  const double growth = std::clamp((wait - usual_wait) / growth_time, 0.0, most_growth);
  return std::min(std::hypot(wait * std::exp(growth), square_of(rise / slow_rise)), 1e12);
}

}  // namespace

Values weights_for_paths(Values weights, const Values& times) {
  constexpr double most = 1e100;  // So that no square overflows.
  for (std::size_t i = 0; i < times.size(); ++i)
    weights[i] = std::isnan(weights[i] + times[i]) ? 0 : std::min(std::abs(weights[i]), most);
  return weights;
}

/// Looks at one cell after another.
class Paths::Survey {
 public:
  Survey(const Paths& paths, const Problem& problem, const Tissue& tissue, const Values& times)
      : paths_(paths), times_(times), upstroke_(upstroke_of(problem)), tissue_(tissue) {
    for (std::size_t n = 0; n < neighbours; ++n) {
      for (int axis = 0; axis < 3; ++axis)
        steps_[n][axis] = around.cell(n)[axis] * problem.grid.spacing[axis];
    }
  }

  /// An earlier neighbour's share is its lead over the fourth power of its distance, as the voltage
  /// diffuses. The weight then flows along the front's rays, and spreads a little.
  Fork fork_at(std::uint32_t place) {
    cell_ = paths_.numbers_[place];
    const Point fibre{tissue(2, cell_), tissue(3, cell_), tissue(4, cell_)};
    const double ratio = tissue(1, cell_) / tissue(0, cell_);
    const double to_unit = 1 / dot(fibre, fibre);
    sums_ = {};
    std::array<double, neighbours> shares{};
    for (std::size_t n = 0; n < neighbours; ++n) {
      const std::uint32_t other = paths_.numbers_[place + paths_.strides_[n]];
      if (other == none) continue;
      const double lead = times_[cell_] - times_[other];
      if (std::abs(lead) < joint_upstrokes * upstroke_) ++sums_.companions;
      if (lead <= 0) continue;
      const double along = square_of(dot(steps_[n], fibre)) * to_unit;
      const double distance = std::max(dot(steps_[n], steps_[n]) - along, 0.0) + ratio * along;
      const double share = shares[n] = lead / square_of(distance);
      sums_.shares += share;
      sums_.wait += share * lead;
      sums_.along += share * ratio * along / distance;
      for (std::size_t p = 0; p < 2; ++p) sums_.sigma[p] += share * tissue(p, other);
    }
    Fork fork{place, {}};
    const double scale = 255 / std::ranges::max(shares);
    for (std::size_t n = 0; n < neighbours && std::isnormal(sums_.shares); ++n)
      fork.shares[n] = static_cast<std::uint8_t>(shares[n] * scale);
    return fork;
  }

  /// Of the last fork's cell. `rise` is the ms that the voltage's range would take.
  Transit transit(double rise) const {
    constexpr double least_part = 1.0 / 6;
    constexpr double companions_in_a_sheet = 9;
    const bool is_first = !std::isnormal(sums_.shares);
    const auto mean = [&](double sum, double own) { return is_first ? own : sum / sums_.shares; };
    const double delay = upstroke_ * sensitivity(mean(sums_.wait, 0) / upstroke_, rise / upstroke_);
    Transit transit{
        static_cast<float>(delay),
        static_cast<float>(delay * square_of(companions_in_a_sheet / sums_.companions))};
    const double along = mean(sums_.along, 0.5);
    for (std::size_t p = 0; p < 2; ++p) {
      const double sigma = std::midpoint(tissue(p, cell_), mean(sums_.sigma[p], tissue(p, cell_)));
      transit.by_sigma[p] =
          static_cast<float>(std::max(p == 0 ? along : 1 - along, least_part) / sigma);
    }
    return transit;
  }

 private:
  /// Neighbours whose times are this close rise together, and even out each other's rounding.
  static constexpr double joint_upstrokes = 10;

  /// Over the neighbours, and but for the first two each times its share.
  struct Sums {
    double companions = 0;
    double shares = 0;
    double wait = 0;
    double along = 0;  ///< The part of the distance that lies along the fibre.
    std::array<double, 2> sigma{};
  };

  static double dot(const Point& a, const Point& b) {
    return a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
  }
  /// A conductivity may be 0.
  double tissue(std::size_t parameter, std::uint32_t cell) const {
    const double value = tissue_[parameter][tissue_[parameter].size() == 1 ? 0 : cell];
    return parameter < 2 ? std::max(value, 1e-30) : value;
  }

  const Paths& paths_;
  const Values& times_;
  double upstroke_;
  Tissue tissue_;
  std::array<Point, neighbours> steps_{};
  std::uint32_t cell_ = 0;
  Sums sums_;
};

Paths::Paths(const Problem& problem, const Cells& cells, const Tissue& tissue, const Values& times,
             const Values& rises)
    : box_(cells.padded().grown({1, 1, 1})),
      numbers_(box_.size(), none),
      transits_(cells.owned_count()) {
  ADHEX_CHECK(box_.size() < none);
  for (std::size_t n = 0; n < neighbours; ++n) {
    const auto [x, y, z] = around.cell(n);
    strides_[n] = (std::ptrdiff_t{x} * box_.extent(1) + y) * box_.extent(2) + z;
  }
  const Box inner = cells.grid().pad(cells.owned(), cells.depth() - 1);
  std::vector<std::pair<double, std::uint32_t>> order;
  order.reserve(cells.padded_count());
  cells.for_each(cells.padded(), [&](Index cell, std::size_t i) {
    if (std::isnan(times[i])) return;
    numbers_[box_.index(cell)] = static_cast<std::uint32_t>(i);
    if (inner.contains(cell)) order.emplace_back(-times[i], order.size());
  });
  std::ranges::sort(order);
  std::vector<std::uint32_t> ranks(order.size());
  for (std::uint32_t rank = 0; rank < order.size(); ++rank) ranks[order[rank].second] = rank;
  std::exchange(order, {});

  forks_.resize(ranks.size());
  Survey survey(*this, problem, tissue, times);
  const double range = voltage_range(problem);
  auto rank = ranks.begin();
  cells.for_each(inner, [&](Index cell, std::size_t /*i*/) {
    const auto place = static_cast<std::uint32_t>(box_.index(cell));
    if (numbers_[place] == none) return;
    forks_[*rank++] = survey.fork_at(place);
    if (!cells.owned().contains(cell)) return;
    const std::size_t owned = cells.owned_index(cell);
    transits_[owned] = survey.transit(range * rises[owned]);
  });
}

void Paths::carry(Values& weights, Values& flow) const {
  for (const auto& [place, shares] : forks_) {
    const double weight = std::exchange(weights[numbers_[place]], 0);
    if (weight == 0) continue;
    flow[numbers_[place]] += weight;
    const double part = weight / std::accumulate(shares.begin(), shares.end(), 0);
    for (std::size_t n = 0; n < neighbours; ++n) {
      if (shares[n] != 0) weights[numbers_[place + strides_[n]]] += part * shares[n];
    }
  }
}

PathSizes Paths::sizes(const Values& flow) const {
  PathSizes sizes;
  for (std::size_t i = 0; i < flow.size(); ++i) {
    const Transit& transit = transits_[i];
    const double delay = flow[i] * transit.delay;
    sizes.delays += delay;
    sizes.squared_delays += square_of(delay);
    const std::array parts{delay, delay * transit.by_sigma[0], delay * transit.by_sigma[1]};
    for (std::size_t kind = 0; kind < parts.size(); ++kind) {
      sizes.largest_delay[kind] = std::max(sizes.largest_delay[kind], parts[kind]);
      sizes.largest_product[kind] =
          std::max(sizes.largest_product[kind], parts[kind] * transit.rounded);
    }
  }
  return sizes;
}

}  // namespace adhex::model
