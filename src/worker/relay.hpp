// Sends the ghosts of edges and corners together with those of faces, so that a block trades
// packets with 6 nodes in place of 26. On a small machine a packet costs more than an edge's bytes.
//
// A message goes from block to block: along x, then y, then z. The blocks on its way are its
// *stops*. It is never opened there, so no bit and no receipt depends on its way.
//
// What leaves a block along an axis waits until the block has begun that exchange, and has its
// faces of the earlier axes, which bring what is to go on. The targets would wait for those blocks
// in any case if no link slept, so this can't deadlock. A message that comes later goes on alone.
#pragma once

#include <functional>
#include <map>

#include "halo/message.hpp"
#include "model/problem.hpp"
#include "protocol/piece.hpp"

namespace adhex::worker {

/// Messages that leave together, by the place of the node that gets them.
using Departures = std::map<std::uint32_t, std::vector<halo::Message>>;

class Relay {
 public:
  /// What a block's open transfer in a lane still needs.
  using Missing = std::function<std::vector<halo::Name>(BlockId block, std::size_t lane)>;

  /// For the node at place `here`.
  Relay(const model::Problem& problem, const Placement& placement, std::uint32_t here,
        Missing missing);

  /// Whether it saves a node of so many threads more time than the longer ways cost. The variable
  /// ADHEX_RELAY, 0 or 1, decides if it is set.
  bool pays(int threads) const;
  /// Whether messages between these two blocks have a stop on their way.
  bool has_stops(BlockId source, BlockId target) const { return way_of(source, target).size > 2; }
  /// Only the exchanges of the job's own grid are relayed.
  static bool carries(const halo::Occasion& occasion) { return occasion.lane() < lanes; }

  /// A block here has begun an exchange, and all its messages have been given to take().
  void note_begun(BlockId block, const halo::Occasion& occasion);
  /// A block here has been given a message from another node.
  void note_arrival(const halo::Name& name);
  /// A message for a block on another node, whoever has sent it.
  void take(halo::Message message, Departures& departures);
  /// Adds what the calls above have let go.
  void release(Departures& departures);

  /// Whether this message, of a block here to its face's neighbour, has yet to leave.
  bool holds(const halo::Name& name) const;
  /// The edges and corners that left with it, if that was lately.
  std::vector<halo::Message> companions(const halo::Name& name) const;

 private:
  static constexpr std::size_t lanes = 2;

  /// The source, the stops and the target.
  struct Way {
    std::array<BlockId, 4> blocks{};
    std::size_t size = 0;
  };
  struct Parcel {
    BlockId next;
    halo::Message message;
  };
  struct Lane {
    std::uint64_t begun = 0;                                               ///< So many exchanges.
    std::map<std::pair<std::uint64_t, int>, std::vector<Parcel>> waiting;  ///< By place and axis.
    std::map<std::uint64_t, std::vector<Parcel>> left;  ///< The last two places' companions.
  };
  struct Stop {
    std::vector<BlockId> near;  ///< This one, and those here that touch it in x and y alone.
    std::array<Lane, lanes> lane;
  };

  Index place_of(BlockId block) const { return lattice_.cell(block % lattice_.size()); }
  /// Of the same team as `fellow`.
  BlockId block_at(Index place, BlockId fellow) const;
  /// The one axis along which two blocks are apart, if there is just one.
  std::optional<int> axis_between(BlockId one, BlockId other) const;
  /// It has no stops if one of them would be an empty block.
  Way way_of(BlockId source, BlockId target) const;
  /// Calls visit(block) for those that touch `block` and are not empty, itself included.
  void for_each_neighbour(BlockId block, const std::function<void(BlockId)>& visit) const;
  bool has_faces_before(int axis, BlockId block, std::size_t lane, std::uint64_t place) const;
  bool may_leave(BlockId block, std::size_t lane, std::uint64_t place, int axis) const;
  void leave(Lane& lane, Parcel parcel, Departures& departures);
  void look_again(BlockId block, std::size_t lane);

  Box lattice_;
  std::size_t nodes_;
  std::uint32_t here_;
  Missing missing_;
  std::vector<std::optional<std::uint32_t>> node_of_;  ///< By id. An empty block has none.
  std::map<BlockId, Stop> stops_;
  std::vector<std::pair<BlockId, std::size_t>> changed_;  ///< The lanes that release() looks at.
};

}  // namespace adhex::worker
