// What a block asks of whoever runs it. It touches no socket, clock or disk itself.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/routine.hpp"
#include "halo/parcel.hpp"
#include "sweep/saves.hpp"
#include "sweep/team.hpp"

namespace adhex::sweep {

/// One exchange: parcels to deliver, and room for those that `expected` names, in that order.
struct Trade {
  halo::Occasion occasion;
  std::vector<halo::Parcel> out;
  std::vector<halo::Name> expected;
  std::vector<halo::Parcel> in;

  /// The sorted neighbours on this node whose parcels are not logged, though the trade is.
  std::span<const BlockId> companions;
  int age = 0;  ///< See halo/streams.hpp.
  /// Whether a recomputation will ask for the same parcels again.
  bool needed_again = false;
  /// For each link on which the block has not followed this chapter, by its place in `expected`:
  /// room for the chapter's earlier parcels. It may stay empty if the link's own is not coded.
  std::map<std::size_t, std::vector<halo::Parcel>> earlier;

  bool is_companion(BlockId block) const { return std::ranges::binary_search(companions, block); }
};

/// Take and start the `fresh` trades, and answer once the trade in `lane`, if there is one, is
/// complete. A trade stays in place until then, and may be filled while the block computes.
struct Swap {
  std::vector<Trade*> fresh;
  std::size_t lane = 0;
};

/// Answer with this block's piece of each input or saved item.
struct Fetch {
  bool inputs = false;
  std::vector<std::string> names;
  std::vector<Bytes> pieces;
  int team = 0;  ///< Whose copy of this block saved them.
};

/// Answer once the block's earlier checkpoints have been written or given up.
struct Flush {};

/// Write these pieces in the background.
struct Save {
  enum class Kind : std::uint8_t {
    checkpoint,    ///< May be given up.
    prerequisite,  ///< Later checkpoints depend on it.
    precious,
  };
  std::uint32_t number = 0;
  Kind kind = Kind::checkpoint;
  std::vector<std::pair<std::string, Bytes>> pieces;
};

using Request = std::variant<Swap*, Fetch*, Flush*, Save*>;

/// Seconds that a block has spent, and the cell-steps that it has computed.
struct Spent {
  double computing = 0;
  double recomputing = 0;
  double packing = 0;
  double saving = 0;
  std::uint64_t cell_steps = 0;
};

/// What a block shares with whoever runs it, who may touch it only while the block waits.
struct Desk {
  Port<Request> port;
  Team team;
  SavePlan save_plan;
  /// Whether a neighbour is on another node. Both must say the same throughout an epoch.
  std::function<bool(BlockId)> is_remote = [](BlockId) { return false; };
  /// Whether a neighbour is on this node, and starts the beat from where this block does.
  std::function<bool(BlockId)> starts_alongside = [](BlockId) { return true; };
  int tick = 0;
  Spent spent;
  std::function<double()> clock = [] { return 0.0; };  ///< Seconds; for `spent` only.

  template <class Work>
  void timed(double Spent::*account, Work&& work) {
    const double start = clock();
    work();
    spent.*account += clock() - start;
  }
};

}  // namespace adhex::sweep
