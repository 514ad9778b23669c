#include "halo/plan.hpp"

namespace adhex::halo {

std::vector<Link> plan(const Partition& partition, BlockId block, int depth) {
  const Index place = partition.blocks().cell(block);
  const Box owned = partition.box_at(place);
  const Box padded = partition.grid.pad(owned, depth);
  const Index one{1, 1, 1};
  const Box places{partition.place_of(padded.lo), partition.place_of(padded.hi - one) + one};

  std::vector<Link> links;
  places.for_each([&](Index other) {
    if (other == place) return;
    const Box theirs = partition.box_at(other);
    links.push_back({.neighbour = partition.block_at(other),
                     .direction = other - place,
                     .ghost = padded.intersect(theirs),
                     .edge = owned.intersect(partition.grid.pad(theirs, depth))});
  });
  return links;
}

}  // namespace adhex::halo
