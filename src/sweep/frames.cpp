#include "sweep/frames.hpp"

#include <set>

#include "fit/transfer.hpp"
#include "halo/unsound.hpp"

namespace adhex::sweep {
namespace {

Bytes part_of(const Values& values, const Box& box, const Box& part) {
  Values taken;
  taken.reserve(part.size());
  part.for_each([&](Index cell) { taken.push_back(values[box.index(cell)]); });
  return Bytes::adopt(std::move(taken));
}

}  // namespace

Frames::Frames(const model::Problem& fine, BlockId block, const Partition& coarse,
               const Coarsen& op, Context& context)
    : fine_(fine),
      block_(block),
      coarse_(coarse),
      stride_(op.to.value().stride),
      hosts_(op.hosts),
      context_(context) {
  for (const auto& [guest, host] : hosts_) {
    if (host == block) guest_ = guest;
  }
}

Frames::End Frames::frame_end(int depth) const {
  End end{fit::frame_of(fine_.partition().box(block_), coarse_.grid, stride_)};
  for (const auto& [guest, host] : hosts_) {
    const Box both = end.box.intersect(coarse_.grid.pad(coarse_.box(guest), depth));
    if (!both.empty()) end.shared[host] = both;
  }
  return end;
}

Frames::End Frames::host_end(int depth) const {
  if (!guest_) return {};
  End end{coarse_.grid.pad(coarse_.box(*guest_), depth)};
  const Partition partition = fine_.partition();
  for (const model::BlockInfo& block : fine_.blocks) {
    const Box both =
        end.box.intersect(fit::frame_of(partition.box(block.id), coarse_.grid, stride_));
    if (!both.empty()) end.shared[block.id] = both;
  }
  return end;
}

Routine Frames::gather(const Values& framed, int depth, Merge merge, Values& boxed) {
  return carry(frame_end(depth), framed, host_end(depth), merge, boxed);
}

Routine Frames::scatter(const Values& boxed, Values& framed) {
  return carry(host_end(0), boxed, frame_end(0), Merge::copy, framed);
}

Routine Frames::carry(End from, const Values& values, End to, Merge merge, Values& carried) {
  ADHEX_CHECK(values.size() == from.box.size());
  halo::Occasion occasion{.pass = halo::Pass::between_grids};
  occasion.place = context_.places[occasion.lane()]++;
  std::set<BlockId> peers;
  for (const End* end : {&from, &to}) {
    for (const auto& entry : end->shared) peers.insert(entry.first);
  }
  Transfer transfer{occasion};
  const Box places = fine_.partition().blocks();
  for (const BlockId peer : peers) {
    const Index direction = places.cell(peer) - places.cell(block_);
    const Bytes part = part_of(values, from.box, from.shared[peer]);
    transfer.out.push_back({{occasion, block_, peer, -direction}, tally_of(part), part});
    transfer.expected.push_back({occasion, peer, block_, direction});
  }
  Await await{{&transfer}, occasion.lane()};
  co_await context_.port.ask(&await);

  carried.assign(to.box.size(), 0);
  for (std::size_t link = 0; link < peers.size(); ++link) {
    const halo::Message& message = transfer.in[link];
    const Box& part = to.shared[transfer.expected[link].source];
    if (message.name != transfer.expected[link] || message.tally.count != part.size() ||
        tally_of(message.values) != message.tally) {
      throw halo::Unsound(fmt::format("an array of block {} was damaged between grids", block_));
    }
    const Values taken = message.values.to_vector<double>();
    auto next = taken.begin();
    part.for_each([&](Index cell) {
      double& value = carried[to.box.index(cell)];
      value = merge == Merge::add ? value + *next++ : *next++;
    });
  }
}

}  // namespace adhex::sweep
