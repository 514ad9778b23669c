// Runs a node's blocks of one job and epoch on the compute pool, a task for each stretch between
// two requests. A task's own thread hands its messages to the blocks here, and starts a task for
// each block that then has all its ghosts. The event thread hears only of other requests, and of
// messages that leave the node, which the outbox gathers first.
//
// This is all that a worker's threads share. Each block has a lock, as has the outbox, and no
// thread holds two. The block itself belongs to its task; between tasks, to whoever ends its wait.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "protocol/orders.hpp"
#include "sweep/block.hpp"
#include "worker/mailbox.hpp"
#include "worker/outbox.hpp"

namespace adhex::worker {

/// What blocks have done in an epoch.
struct Tallies {
  Effort effort;
  Duration busy{};
  double timed_cell_steps = 0;  ///< Those that tell of the machine's speed.
  double timed_seconds = 0;     ///< The kernel's, for those.
  int slowest_tick = std::numeric_limits<int>::max();
  int fastest_tick = 0;
};

/// The fault that `error` is, on `node`.
Fault fault_of(const std::exception& error, const NodeName& node);

/// Its public functions are for the event thread. Blocks go by their place in the placement.
class BlockTasks : public std::enable_shared_from_this<BlockTasks> {
 public:
  /// Why a block has left the pool: with neither, it has finished its stage.
  struct Stop {
    const sweep::Request* request = nullptr;  ///< An Await only after close().
    std::optional<Fault> fault;
    bool after_close = false;
  };
  /// What a task leaves for the router.
  struct Outgoing {
    std::vector<halo::Message> messages;  ///< For other nodes, from any blocks here.
    std::vector<halo::Occasion> begun;    ///< Only after tell_of_every_exchange().
  };
  /// These are called on the event thread, also after close().
  struct Listeners {
    std::function<void(std::size_t block, Outgoing outgoing)> send;
    std::function<void(std::size_t block, const Stop&)> stopped;
    std::function<void(std::size_t block)> overdue;
  };

  BlockTasks(Host& host, JobId job, const Setup& setup, Listeners listeners);

  /// Even of those with no message for another node. Call it before any block starts.
  void tell_of_every_exchange() { tells_of_exchanges_ = true; }

  /// Runs a block that has just been given a stage, until it stops. It must live until then.
  void start(std::size_t index, sweep::Block& block);
  /// The same, once a stopped block's request is answered.
  void resume(std::size_t index);
  /// Each block checks its memory as soon as it waits for ghosts, which may never come.
  void seek_flip();
  /// Starts no further task. Returns the blocks that were waiting for ghosts, which never stop.
  std::vector<std::size_t> close();

  /// A message from another node. Drops it unless a block here lacks it. If it ends a block's wait,
  /// returns how much of that take_waits() has not given.
  Duration deliver(halo::Message message);
  /// For each block that waits for another node's: one such block, and how long it has waited since
  /// the last call.
  std::vector<std::pair<BlockId, Duration>> take_waits();
  bool lacks(const halo::Name& name) const;
  /// What the block's open transfer in this lane still needs.
  std::vector<halo::Name> missing(std::size_t index, std::size_t lane) const;

  /// Each block follows it from its next task on.
  void set_save_plan(const sweep::SavePlan& plan);
  /// What all blocks report until their next task ends.
  void set_tick(int tick);
  Tallies tallies() const;

 private:
  struct alignas(64) Member {
    // These are guarded by the mutex.
    mutable std::mutex mutex;
    bool waiting = false;  ///< For the transfer in lane `awaited`, with no task.
    Duration waiting_since{};
    bool closed = false;
    bool seeks_flip = false;  ///< Its next wait is broken off for that, and then goes on.
    std::optional<std::size_t> awaited;
    std::optional<std::size_t> idle_lane;  ///< See sweep::Await.
    std::array<Mailbox, halo::lanes> mailboxes;
    sweep::SavePlan save_plan;
    Tallies tallies;
    // These go with the block.
    sweep::Block* block = nullptr;
    Stop stop;
    std::int64_t tasks = 0;
    bool fills_idle_time = false;      ///< Its last wait was ended by the `idle_lane` alone.
    std::optional<Outbox::Turn> next;  ///< The exchange after the one that ended its last wait.
    Outbox::Sender sender;
    // These never change.
    std::size_t index = 0;
    double cost = 0;
    std::int64_t load = 0;      ///< The time that its last few tasks took on average.
    std::optional<int> thread;  ///< For its tasks, if they are short.
    std::uint64_t round_cell_steps = 0;

    /// Ends its wait if it can, and says whether it did.
    bool wake();
    void account(Duration took);
  };

  /// Null if the block is on another node.
  Member* find(BlockId id) const { return id < by_id_.size() ? by_id_[id] : nullptr; }
  void choose_threads(const model::Problem& problem);
  void note_load(Member& member, Duration took);
  std::int64_t rank_of(Member& member);
  Task task_of(Member& member);
  void work(Member& member) const;
  Sequel end_task(Member& member, Duration took);
  Outgoing hand_over(const sweep::Await& await, std::vector<Task>& woken);

  Host& host_;
  const NodeName node_;
  const JobId job_;
  const Listeners listeners_;
  std::map<std::size_t, Member> members_;
  std::vector<Member*> by_id_;
  Outbox outbox_;
  bool tells_of_exchanges_ = false;
  const bool is_alone_;                 ///< The job has no other node.
  std::atomic<std::int64_t> load_ = 0;  ///< Of all members.
  std::atomic<std::int64_t> idle_time_tasks_ = 0;
};

}  // namespace adhex::worker
