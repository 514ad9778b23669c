#include "control/bisection.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <tuple>

namespace adhex::control {
namespace {

/// The first `blocks` blocks along `axis` go to the first `nodes` nodes.
struct Cut {
  int axis = 0;
  std::size_t blocks = 0;
  std::size_t nodes = 0;
};

/// The axes, from the longest of the blocks' bounding box to the shortest.
Index axes_by_length(const Demand& demand, std::span<const std::uint32_t> blocks) {
  Box bounds = demand.boxes[blocks.front()];
  for (const std::uint32_t block : blocks) {
    for (int axis = 0; axis < 3; ++axis) {
      bounds.lo[axis] = std::min(bounds.lo[axis], demand.boxes[block].lo[axis]);
      bounds.hi[axis] = std::max(bounds.hi[axis], demand.boxes[block].hi[axis]);
    }
  }
  Index axes{0, 1, 2};
  std::ranges::stable_sort(axes, std::greater(), [&](int axis) { return bounds.extent(axis); });
  return axes;
}

class Cutter {
 public:
  Cutter(const Demand& demand, std::span<std::uint32_t> blocks, std::span<const Quota> quotas)
      : demand_(demand), blocks_(blocks), axes_(axes_by_length(demand, blocks)), wanted_{0} {
    for (const Quota& quota : quotas) wanted_.push_back(wanted_.back() + quota.seconds);
  }

  /// Leaves the blocks sorted along the cut's axis.
  Cut best() {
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
      const Index& lo = demand_.boxes[block].lo;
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

  /// Of the cuts that part no plane of blocks and leave a quarter of the nodes on each side, the
  /// one nearest to the middle.
  std::optional<Cut> best_on_a_plane(int axis) const {
    const auto plane = [&](std::size_t place) { return demand_.boxes[blocks_[place]].lo[axis]; };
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

}  // namespace adhex::control
