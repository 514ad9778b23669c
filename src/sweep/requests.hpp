// What a block asks of whoever runs it. It touches no socket, clock or disk itself.
#pragma once

#include <functional>
#include <memory>
#include <stdexcept>
#include <string>
#include <variant>
#include <vector>

#include "base/hash.hpp"
#include "base/routine.hpp"
#include "halo/message.hpp"
#include "model/tape_pool.hpp"
#include "schedule/choose_shape.hpp"
#include "sweep/saves.hpp"
#include "sweep/team.hpp"

namespace adhex::sweep {

/// One exchange: messages to deliver, and room for those that `expected` names, in that order,
/// which is that of their directions.
struct Transfer {
  halo::Occasion occasion;
  std::vector<halo::Message> out;
  std::vector<halo::Name> expected;
  std::vector<halo::Message> in;
};

/// Of a message that is in no ledger.
inline halo::Tally tally_of(const Bytes& values) {
  return {values.size() / sizeof(double), checksum(values.view()).low};
}

/// Take and start the `fresh` transfers, and answer once the transfer in `lane`, if there is one,
/// is complete. A transfer stays in place until then.
struct Await {
  std::vector<Transfer*> fresh;
  std::size_t lane = 0;
  /// A lane whose work is for idle time. If its transfer is complete and that of `lane` is not,
  /// answer with it in `lane`, but only when no other block has more urgent work.
  std::optional<std::size_t> idle_lane;
};

/// Answer with this block's piece of each input or saved item.
struct Fetch {
  bool inputs = false;
  std::vector<std::string> names;
  std::vector<Bytes> pieces;
  std::optional<int> beat;         ///< Whose pass saved them, unless they are registers.
  std::vector<std::string> later;  ///< Saved items that it will ask for soon.
  std::vector<Hash> contents;      ///< Of the inputs, if they are not the job's first ones.
};

/// Answer once the block's last save, unless it was precious, has been written or given up.
struct Flush {
  /// A Save follows, so the answer also waits until the node has memory for that.
  bool to_save = false;
  std::size_t written = 0;  ///< How many of its pieces, from the first, are on two machines.
};

/// Write these pieces in the background. They are all that save `number` still lacks of the block.
struct Save {
  struct Piece {
    std::uint32_t number;  ///< Of its item. With 0, the epoch has inherited that.
    std::string name;
    Bytes bytes;
    /// If it is set, the bytes are written only if they still have this checksum when their turn
    /// comes. Nothing checks a register's values once they are read back, so its copy needs one.
    std::optional<Hash> sum;
  };
  std::uint32_t number = 0;
  bool precious = false;  ///< If not, it is given up at the first piece that can't be written.
  std::vector<Piece> pieces;
};

/// Answer once the pieces that the block delivered last are on two machines, and then write these
/// in the background. They are of the result, so none is ever given up.
struct Deliver {
  std::vector<Save::Piece> pieces;
};

using Request = std::variant<Await*, Fetch*, Flush*, Save*, Deliver*>;

/// Thrown if the block's piece of a saved item can't be decoded.
struct Unreadable : std::runtime_error {
  Unreadable(std::string name, const std::string& why)
      : std::runtime_error("a piece of " + name + " can't be read: " + why),
        item(std::move(name)) {}
  std::string item;
};

/// Seconds that a block has spent, and the cell-steps that it has computed.
struct Spent {
  double computing = 0;
  double recomputing = 0;
  double packing = 0;
  double saving = 0;
  std::uint64_t cell_steps = 0;
  std::uint64_t dense_cell_steps = 0;  ///< See Effort.
};

/// What a block shares with whoever runs it, who may touch it only while the block waits.
struct Context {
  Port<Request> port;
  std::uint64_t job = 0;  ///< With `epoch`, for round_observer() only.
  std::uint32_t epoch = 0;
  Team team;
  SavePlan save_plan;
  schedule::Budget budget{};  ///< Of all the job's blocks on this node.
  /// Those blocks share it, where their tiles may sleep.
  std::shared_ptr<model::TapePool> tape_pool = std::make_shared<model::TapePool>();
  /// Whether a neighbour is on another node, and gets coded ghosts. Both must say the same
  /// throughout an epoch.
  std::function<bool(BlockId)> is_remote = [](BlockId) { return false; };
  bool is_spread = false;  ///< Whether the job has more nodes than teams.
  int tick = 0;
  /// For each lane, how many exchanges the block has begun in this epoch.
  std::array<std::uint64_t, halo::lanes> places{};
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
