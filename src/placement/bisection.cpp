#include "placement/bisection.hpp"

#include <algorithm>
#include <optional>
#include <set>
#include <tuple>

namespace adhex::placement {

using control::Demand;

namespace {

/// The first `blocks` blocks along `axis` go to the first `nodes` nodes.
struct Cut {
  int axis = 0;
  std::size_t blocks = 0;
  std::size_t nodes = 0;
};

/// The axes, from the longest of the blocks' bounding box to the shortest.
Index axes_by_length(const Demand& demand, std::span<const std::uint32_t> blocks) {
  Box bounds{demand.corners[blocks.front()]};
  for (const std::uint32_t block : blocks) {
    for (int axis = 0; axis < 3; ++axis) {
      bounds.lo[axis] = std::min(bounds.lo[axis], demand.corners[block][axis]);
      bounds.hi[axis] =
          std::max(bounds.hi[axis], demand.corners[block][axis] + demand.block_shape[axis]);
    }
  }
  Index axes{0, 1, 2};
  std::ranges::stable_sort(axes, std::greater(), [&](int axis) { return bounds.extent(axis); });
  return axes;
}

/// Into how many parts to cut each axis of a full box of blocks, to get `nodes` equal boxes with
/// the least surface; nothing if no such counts divide it.
std::optional<Index> even_parts(Index counts, Index block_shape, int nodes) {
  std::optional<Index> best;
  double least = 0;
  for (int x = 1; x <= counts[0]; ++x) {
    for (int y = 1; y <= counts[1] && x * y <= nodes; ++y) {
      const Index parts{x, y, nodes / (x * y)};
      bool divides = nodes % (x * y) == 0;
      double surface = 0;
      for (int axis = 0; axis < 3; ++axis) {
        divides = divides && counts[axis] % parts[axis] == 0;
        surface += (parts[axis] - 1.0) / (counts[axis] * block_shape[axis]);
      }
      if (divides && (!best || surface < least)) std::tie(best, least) = std::pair(parts, surface);
    }
  }
  return best;
}

class Cutter {
 public:
  Cutter(const Demand& demand, std::span<std::uint32_t> blocks, std::span<const Quota> quotas)
      : demand_(demand), blocks_(blocks), axes_(axes_by_length(demand, blocks)), wanted_{0} {
    for (const Quota& quota : quotas) wanted_.push_back(wanted_.back() + quota.seconds);
    equal_quotas_ =
        std::ranges::count(quotas, quotas[0].seconds, &Quota::seconds) == std::ssize(quotas);
  }

  /// Leaves the blocks sorted along the cut's axis.
  Cut best() {
    if (const std::optional<Cut> cut = even_cut()) return *cut;
    for (const int axis : axes_) {
      sort_along(axis);
      if (const std::optional<Cut> cut = best_on_a_plane(axis)) return *cut;
    }
    sort_along(axes_[0]);
    return cut_for(axes_[0], nodes() / 2);
  }

 private:
  std::size_t nodes() const { return wanted_.size() - 1; }

  void sort_along(int axis) {
    std::ranges::sort(blocks_, {}, [&](std::uint32_t block) {
      const Index& lo = demand_.corners[block];
      return std::tuple(lo[axis], lo[axes_[0]], lo[axes_[1]], lo[axes_[2]]);
    });
    given_ = {0};
    for (const std::uint32_t block : blocks_) {
      given_.push_back(given_.back() + demand_.blocks[block].seconds);
    }
  }

  double target(std::size_t nodes) const { return wanted_[nodes] / wanted_.back() * given_.back(); }

  Cut cut_for(int axis, std::size_t nodes) const {
    const double target = this->target(nodes);
    std::size_t count = std::ranges::lower_bound(given_, target) - given_.begin();
    count = std::clamp<std::size_t>(count, 1, blocks_.size());
    if (target - given_[count - 1] < given_[count] - target) --count;
    return {axis, std::clamp(count, nodes, blocks_.size() - (this->nodes() - nodes)), nodes};
  }

  /// A cut that leads to equal boxes, if equal blocks fill a box and the quotas are equal.
  std::optional<Cut> even_cut() {
    std::array<std::set<int>, 3> planes;
    for (const std::uint32_t block : blocks_) {
      if (demand_.blocks[block].seconds != demand_.blocks[blocks_[0]].seconds) return std::nullopt;
      for (int axis = 0; axis < 3; ++axis) planes[axis].insert(demand_.corners[block][axis]);
    }
    Box box;
    for (int axis = 0; axis < 3; ++axis) box.hi[axis] = static_cast<int>(planes[axis].size());
    if (!equal_quotas_ || box.size() != blocks_.size()) return std::nullopt;
    const auto parts = even_parts(box.hi, demand_.block_shape, static_cast<int>(nodes()));
    if (!parts) return std::nullopt;
    const int axis = static_cast<int>(std::ranges::max_element(*parts) - parts->begin());
    sort_along(axis);
    return cut_for(axis, nodes() / (*parts)[axis] * ((*parts)[axis] / 2));
  }

  /// Of the cuts that part no plane of blocks and leave a quarter of the nodes on each side, the
  /// one nearest to the middle.
  std::optional<Cut> best_on_a_plane(int axis) const {
    const auto plane = [&](std::size_t place) { return demand_.corners[blocks_[place]][axis]; };
    for (std::size_t fewer = nodes() / 2; fewer > 0 && 4 * fewer >= nodes(); --fewer) {
      for (const std::size_t first : {fewer, nodes() - fewer}) {
        const Cut cut = cut_for(axis, first);
        if (plane(cut.blocks - 1) != plane(cut.blocks)) return cut;
      }
    }
    return std::nullopt;
  }

  const Demand& demand_;
  std::span<std::uint32_t> blocks_;
  Index axes_;
  bool equal_quotas_;
  std::vector<double> wanted_;  ///< By the first so many nodes.
  std::vector<double> given_;   ///< By the first so many blocks.
};

}  // namespace

void bisect(const Demand& demand, std::span<std::uint32_t> blocks, std::span<const Quota> quotas,
            std::vector<std::uint32_t>& node_of_block) {
  if (quotas.size() <= 1) {
    for (const std::uint32_t block : blocks) node_of_block[block] = quotas.front().node;
    return;
  }
  const Cut cut = Cutter(demand, blocks, quotas).best();
  bisect(demand, blocks.first(cut.blocks), quotas.first(cut.nodes), node_of_block);
  bisect(demand, blocks.subspan(cut.blocks), quotas.subspan(cut.nodes), node_of_block);
}

}  // namespace adhex::placement
