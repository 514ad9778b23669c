// Between a job's driver and its workers. Orders go down a tree of the job's nodes and reports come
// up it, merged on the way. Each says all that holds at present and is repeated, so any may be
// lost. Only what is large is left out while it may still be on its way, and once it has come.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/assignment.hpp"
#include "protocol/time_sample.hpp"
#include "protocol/vouchers.hpp"
#include "schedule/choose_shape.hpp"
#include "sweep/ops.hpp"
#include "sweep/saves.hpp"

namespace adhex {

/// How often orders and reports are repeated.
inline constexpr Duration order_period = std::chrono::milliseconds(200);

/// What a worker needs to know once in each epoch.
struct Setup {
  Job job;
  Placement placement;
  Manifest saved;  ///< What it can fetch.
  Duration silence{};
  std::vector<schedule::Budget> budgets;  ///< For each node. Empty if it only loads.
  std::uint8_t sum_length = 0;          ///< Of the `sum` in the names of the pieces that it writes.
  std::vector<SavedBeats> saved_beats;  ///< Whose passes it can go on with.
  ADHEX_FIELDS(job, placement, saved, silence, budgets, sum_length, saved_beats)
};

/// The ops that every block runs before the driver hears from all of them.
struct Stage {
  std::uint32_t number = 0;     ///< From 1.
  std::vector<sweep::Ops> ops;  ///< For each team.
  int first_tick = 0;
  Position position;                      ///< Without the step.
  std::vector<schedule::Budget> budgets;  ///< If there are any, they replace those of the Setup.
  ADHEX_FIELDS(number, ops, first_tick, position, budgets)
};

struct Order {
  JobId job = 0;
  Epoch epoch = 0;
  Bytes setup;  ///< An encoded Setup, for a node that has not reported yet.
  Bytes stage;  ///< An encoded Stage, for a node that has not reported that it has it.
  std::uint32_t stage_number = 0;
  sweep::SavePlan save_plan;
  std::uint32_t recorded = 0;  ///< Saves up to this one need no more reports.
  bool dismiss = false;        ///< The epoch is over.
  bool job_over = false;       ///< And no other will follow.
  double clock = 0;            ///< That of the job's timeline, when this was sent.
  /// If not 0, a block that has handed over this save waits, since the job is to move there.
  std::uint32_t halt = 0;
  std::uint32_t summed = 0;  ///< The last stage whose totals the sender has from this node.
  bool seeks_flip = false;   ///< A check has failed, so each block is to check its own memory.
  ADHEX_FIELDS(job, epoch, setup, stage, stage_number, save_plan, recorded, dismiss, job_over,
               clock, halt, summed, seeks_flip)
};

/// Why blocks have stopped.
struct Fault {
  enum class Kind : std::uint8_t {
    unreachable,  ///< No copy of `item` answers. The worker keeps trying.
    lost,         ///< No copy of `item` is left.
    unwritable,   ///< A piece needs another name, which the next epoch gives it.
    unreadable,   ///< Its copies are as they were written, and can't be decoded.
    outgrown,     ///< The tape and checkpoints take more memory than was planned.
    unsound,
    refused,
  };
  Kind kind = Kind::unsound;
  std::string message;
  std::string item;  ///< Empty for an input.
  std::optional<NodeName> out_of_memory;
  std::optional<NodeName> failed_on;  ///< With `hung`, as in a Trouble.
  bool hung = false;
  bool corrupted = false;     ///< Values have changed in the memory of `failed_on` itself.
  bool spares_saves = false;  ///< As in a halo::Corrupted.
  ADHEX_FIELDS(kind, message, item, out_of_memory, failed_on, hung, corrupted, spares_saves)

  static Fault hang_on(const NodeName& node);
};

/// How hard one node has worked lately.
struct Pace {
  std::uint32_t node = 0;
  float rate = 0;  ///< See Standing::rates.
  float busy = 0;  ///< The share of its threads' time.
  ADHEX_FIELDS(node, rate, busy)
};

/// What some blocks had computed when an epoch ended.
struct EpochWork {
  Epoch epoch = 0;
  std::uint64_t cell_steps = 0;  ///< As Effort::dense_cell_steps.
  std::uint64_t cells = 0;
  /// Of the slowest.
  std::uint32_t stage = 0;
  Position position;
  int tick = 0;
  double seconds_ago = 0;  ///< Since any of them last got further.
  ADHEX_FIELDS(epoch, cell_steps, cells, stage, position, tick, seconds_ago)

  Duration stood_since{};  ///< The same, on their own node's clock.
  void merge(const EpochWork& other);
};

/// The pieces of one item that some blocks have written.
struct Written {
  std::vector<std::uint32_t> blocks;
  std::vector<std::string> sums;  ///< For each of those.
  VoucherList vouchers;           ///< Likewise.
  ADHEX_FIELDS(blocks, sums, vouchers)
};
/// By the item's save and name.
using WrittenItems = std::map<std::pair<std::uint32_t, std::string>, Written>;

/// Of all blocks on the nodes of a subtree.
struct Report {
  JobId job = 0;
  Epoch epoch = 0;
  std::uint32_t stage = 0;  ///< The latest that all of them have begun.
  bool done = false;
  sweep::PackedTotals totals;  ///< If done.
  int slowest_tick = 0;
  int fastest_tick = 0;
  std::vector<std::uint32_t> saves;  ///< Sorted: those whose every piece is on two machines.
  double save_seconds = 0;           ///< The longest that a block's last checkpoint took.
  Effort effort;
  std::vector<Pace> paces;
  std::vector<Trouble::Silence> silences;
  std::optional<Fault> fault;  ///< The gravest.
  std::string note;
  bool writing = false;  ///< Whether any checkpoint is still on its way to the disks.
  std::vector<EpochWork> earlier_work;  ///< In the first stage: one for each epoch.
  WrittenItems written;           ///< Unrecorded: up to the last of `saves`; if done, all frames.
  std::optional<NodeName> stuck;  ///< As in a Standing.
  bool lacks_room = false;        ///< For a piece that must be written.
  /// Those that are new. Unlike the rest, they are neither merged nor repeated.
  std::vector<TimeSample> samples;
  bool omits_totals = false;      ///< They went with an earlier report.
  std::uint32_t crowded_out = 0;  ///< The last save that failed for room that pieces have taken.
  ADHEX_FIELDS(job, epoch, stage, done, totals, slowest_tick, fastest_tick, saves, save_seconds,
               effort, paces, silences, fault, note, writing, earlier_work, written, stuck,
               lacks_room, samples, omits_totals, crowded_out)

  void merge(const Report& other);
  void drop_unsaved_items();
  /// Of those of the manifest's items that are in `written`.
  ItemVouchers vouchers_for(const Manifest& manifest) const;
};

/// From the leader, about once a second, to an idle node that would take over a lost node's blocks.
struct KeepWarm {
  JobId job = 0;
  std::uint64_t page_bytes = 0;  ///< See base/pages.hpp.
  std::uint64_t heap_bytes = 0;
  ADHEX_FIELDS(job, page_bytes, heap_bytes)
};

/// From the leader, to a node that will probably get more blocks in `epoch`.
struct Preload {
  JobId job = 0;
  Epoch epoch = 0;
  Setup setup;  ///< In its placement, the blocks that the node has already are on a nameless one.
  sweep::Load load;
  ADHEX_FIELDS(job, epoch, setup, load)
};

/// The job as its nodes run it. `verify` moves each differentiated parameter cell by cell, so
/// there a uniform one becomes a field.
Job job_as_run(Job job);
/// The first op of every epoch, for a job as it was submitted.
sweep::Load load_op(const Job& job);

/// The first node reports to the driver on Channel::driver; all else is on Channel::work.
using WorkMessage = std::variant<Order, Report, KeepWarm, Preload>;
Bytes encode_work(const WorkMessage& message);
WorkMessage decode_work(const Bytes& bytes);

}  // namespace adhex
