// The words of the guard: lives, seats, generations, and what nodes tell each other of them.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/fields.hpp"
#include "base/hash.hpp"
#include "protocol/host.hpp"
#include "protocol/line.hpp"
#include "protocol/view.hpp"

namespace adhex::etcd {

/// A random number that a node keeps in memory only. A life runs at most one etcd process, and is
/// that member's identity, so no member can come back from a disk.
using Life = std::uint64_t;

struct Seat {
  NodeName node;
  std::string address;  ///< The node's.
  Life life = 0;
  std::uint64_t disk = 0;  ///< See Holding.
  /// Set before the member is removed, on one seat at most. etcd's changes of members take no
  /// conditions, so two keepers could otherwise remove one each, and leave a lone voter.
  bool doomed = false;
  bool learner = false;  ///< Its member gets the records, and no write waits for it.
  /// See os::hardware_identity(). Releases up to 0.5.0 left it 0, which no machine has.
  std::uint64_t machine = 0;
  /// See os::instance_identity(). Releases up to 0.6.0 left it 0, which no machine has.
  std::uint64_t instance = 0;
  ADHEX_FIELDS(node, address, life, disk, doomed, learner, machine, instance)
  bool operator==(const Seat&) const = default;

  /// By all that this seat says of its machine.
  bool is_on_machine_of(const Seat& other) const {
    return machine == other.machine && (instance == 0 || instance == other.instance);
  }

  /// Whether every write can count on its member's vote.
  bool votes() const { return !doomed && !learner; }
};

/// A point in the records' history. Each generation is an etcd cluster of its own, which begins
/// with a copy of what the one before it held.
struct Position {
  std::int64_t generation = 0;
  std::int64_t revision = 0;
  ADHEX_FIELDS(generation, revision)
  auto operator<=>(const Position&) const = default;

  static constexpr int revision_bits = 36;
  std::int64_t as_number() const { return (generation << revision_bits) + revision; }
};

/// A generation that may lack acknowledged writes is this far above all known ones, so that its
/// jobs and epochs are numbered above those that only unreachable nodes have seen.
inline constexpr std::int64_t setback_leap = 100;

/// Where the records come from. lines.hpp uses it to decide which records may replace which.
struct Past {
  /// Older releases counted no saves. These are the marks of the lines in which they last saved,
  /// or the cluster life's id where those are not known.
  std::set<std::uint64_t> saved_in;
  std::uint64_t order = 0;  ///< The last of its marks that an operator's order has added.
  /// The founders that took over from an older release, or from nothing. Release 0.3.0 hands this
  /// list on, so its order shows whether it came after them. See also Holding::came_after.
  Marks takeovers;
  std::uint64_t unused_mark = 0;  ///< Release 0.3.0 stored it.
  std::int64_t taken_over = 0;    ///< The last generation that an older release ran.
  std::int64_t ordered_at = 0;    ///< See Override::given_at.
  /// Until its second voter: the keepers that its order has replaced, and that could restart the
  /// old records. Those that `accept-loss` did not hear are gone, by the operator's word.
  std::set<NodeName> replaced;
  Life founder = 0;  ///< Of this generation. It is 0 if an older release runs it.
  Saves saves;
  bool has_unsaved = false;  ///< A lone voter has changed jobs. That is saved once there are two.
  /// By founder, the last save that has a *receipt*: a later write which says that most keepers had
  /// that save. No save is confirmed to a user before its receipt is on most keepers' disks too.
  std::map<Life, std::int64_t> receipts;
  /// The last seats of `replaced`, if known. A node that has only such a name is not that keeper.
  std::map<NodeName, Seat> replaced_seats;
  ADHEX_FIELDS(saved_in, order, takeovers, taken_over, ordered_at, replaced, unused_mark, founder,
               saves, has_unsaved, receipts, replaced_seats)

  /// `life` founds the generation that follows `last`.
  void hand_to(Life life, Position last) {
    if (std::exchange(founder, life) != 0) return;
    taken_over = last.generation;
    takeovers.push_back(life);
  }
};

/// Who may vote, as of a position. It is stored among the records, and a life gets its seat before
/// it may start, so the roster always covers the members that can acknowledge a write.
struct Roster {
  Position position;
  std::vector<Seat> seats;
  ClusterLife cluster_life;
  Marks marks;  ///< Compare rosters by lines.hpp, never by their positions alone.
  Past past;
  ADHEX_FIELDS(position, seats, cluster_life, marks, past)

  /// Anything may belong to a cluster whose life is not known.
  bool belongs_to(const ClusterLife& ours) const {
    return ours.id == 0 || cluster_life.id == ours.id || (cluster_life.id == 0 && ours.inherited);
  }
  /// A new cluster's life is named after its first founder, and no life founds twice.
  bool is_first_generation() const { return cluster_life.id == past.founder && past.order == 0; }
  bool has(Life life) const { return std::ranges::count(seats, life, &Seat::life) > 0; }
  bool has(const NodeName& node) const { return std::ranges::count(seats, node, &Seat::node) > 0; }
  std::size_t voters() const { return std::ranges::count_if(seats, &Seat::votes); }

  /// The mark that a second voter will add; 0 unless there is exactly one. No mark comes twice.
  std::uint64_t growth() const {
    if (voters() != 1) return 0;
    return mix(std::ranges::find_if(seats, &Seat::votes)->life + marks.size());
  }

  /// With other seats. A lone voter's old disk can restart by itself, so a second vote begins a
  /// later line, which that voter's life marks. Saving begins with the next write of the roster,
  /// when both disks are sure to know of that vote.
  Roster reseated(std::vector<Seat> others) const {
    Roster next{position, std::move(others), cluster_life, marks, past};
    if (voters() == 1 && next.voters() > 1) next.marks.push_back(growth());
    if (voters() > 1 || past.saves.contains(past.founder)) next.count_saves();
    return next;
  }

  std::uint64_t hash_of_voters() const {
    std::uint64_t hash = 0;
    for (const Seat& seat : seats) hash += seat.votes() ? mix(seat.life) : 0;
    return hash;
  }

  /// Runs after decoding. Release 0.3.0 counted no saves, so each of its writes counts as one,
  /// under the mark of its line. That line has replaced all of those before it.
  void unfold() {
    if (past.founder != 0 || !past.saves.empty() || marks.empty()) return;
    for (const std::uint64_t mark : marks | std::views::take(marks.size() - 1))
      past.saves[mark] = {std::numeric_limits<std::int64_t>::max()};
    if (past.saved_in.contains(marks.back()))
      past.saves[marks.back()] = {position.as_number(), hash_of_voters()};
  }

  /// From now on, this generation's changes of jobs count as saves.
  void count_saves() {
    LastSave& last = past.saves[past.founder];
    if (std::exchange(past.has_unsaved, false)) last.revision = 1;
    last.voters = hash_of_voters();
    past.replaced.clear();
    past.replaced_seats.clear();
  }

  /// A job was changed at this revision.
  void note_change(std::int64_t revision) {
    const auto last = past.saves.find(past.founder);
    past.has_unsaved = last == past.saves.end();
    if (last != past.saves.end()) last->second.revision = revision;
  }

  /// The change at this revision has got its receipt.
  void note_receipt(std::int64_t revision) {
    if (past.saves.contains(past.founder)) past.receipts[past.founder] = revision;
  }

  /// Whether a write is on two disks, and counts as saved. The note of an order is never for
  /// saving, whatever its seats.
  bool is_for_saving() const { return voters() > 1 && past.saves.contains(past.founder); }

  /// Whether this `entered` is the note of that life's order, and not a restart that gave it a
  /// seat.
  bool notes_order_of(Life life) const { return has(life) && !is_for_saving(); }
};

/// What a node's disk says. Any of it may be older than what the node once wrote.
struct Holding {
  std::optional<Roster> copy;  ///< Of the best copy of the records that earlier lives left.
  bool has_records = false;    ///< That copy is not empty.
  bool damaged = false;        ///< Something that may be newer than the copy can't be read.
  Roster entered;              ///< What the latest life to start a member or await one was told.
  Roster known;                ///< The latest of its line that anyone has been heard to serve.
  /// Drawn when the folder is made. It tells an emptied disk from one that has got nothing yet.
  std::uint64_t disk = 0;
  /// Equal for copies that differ only in the leader's claim, which needs no keeping.
  std::uint64_t content = 0;
  ADHEX_FIELDS(copy, has_records, damaged, entered, known, disk, content)

  /// The disk keeps a roster of its `last` generation in a file that older releases leave alone.
  /// What such a release has since written on it came after that, though it can't say so itself.
  void came_after(const Past& last) {
    std::set<Life> founders(last.takeovers.begin(), last.takeovers.end());
    for (const auto& [founder, save] : last.saves) founders.insert(founder);
    if (last.founder != 0) founders.insert(last.founder);
    for (Roster* roster : {&known, &entered, copy ? &*copy : &known}) {
      if (roster->seats.empty() || roster->past.founder != 0) continue;
      for (const Life founder : founders) {
        if (std::ranges::count(roster->past.takeovers, founder) == 0)
          roster->past.takeovers.push_back(founder);
      }
    }
  }

  void forget_copy() {
    copy.reset();
    has_records = false;
  }
};

/// Tells the lives in `roster` to start their members.
struct Launch {
  Roster roster;
  Life founder = 0;       ///< Of the generation. It tells rival attempts apart.
  bool founding = false;  ///< The generation is not seeded yet, and all its seats start together.
  ADHEX_FIELDS(roster, founder, founding)
};

struct Report {
  enum class State : std::uint8_t {
    opening,  ///< Of `holding`, only `known` and `disk` can be relied on yet.
    idle,     ///< This life has started no member, and no earlier life's member runs.
    waiting,  ///< Its member runs, without a quorum or without records.
    seeding,
    serving,
    apart,  ///< It follows a rival line. No node says so of itself.
  };
  Seat seat;
  State state = State::opening;
  Life founder = 0;  ///< Of the generation that its member is in.
  Holding holding;
  std::string warning;
  std::string damage;     ///< What its running member could not read again.
  bool keeps_up = false;  ///< Its member is a learner, and has just got a write.
  /// The ids of the operator's orders that it has lately been shown, by the node that obeys each.
  std::map<NodeName, std::uint64_t> orders;
  int failures = 0;  ///< Of its etcd, since that last served.
  bool has_set_aside = false;
  bool is_named = false;  ///< Its name is the operator's, or see Guard::is_named().
  Marks line_on_disk;     ///< Those of `holding.known`, as far as a restart would find them.
  ADHEX_FIELDS(seat, state, founder, holding, warning, damage, keeps_up, orders, failures,
               has_set_aside, is_named, line_on_disk)

  bool runs_a_member() const {
    return state == State::waiting || state == State::seeding || state == State::serving;
  }
};

/// The nodes that have answered lately.
using Reports = std::map<NodeName, Report>;

/// The state of the life in `seat`; nothing if its node is silent or has begun another life.
inline std::optional<Report::State> state_of(const Seat& seat, const Reports& reports) {
  const auto found = reports.find(seat.node);
  if (found == reports.end() || found->second.seat.life != seat.life) return std::nullopt;
  return found->second.state;
}

inline bool anyone_is(Report::State state, const Reports& reports) {
  return std::ranges::any_of(reports, [&](const auto& one) { return one.second.state == state; });
}

/// Whether the life in `seat` is over, or was spent on a rival of `founder`'s generation.
inline bool has_ended(const Seat& seat, Life founder, const Reports& reports) {
  const auto found = reports.find(seat.node);
  if (found == reports.end()) return false;
  const Report& report = found->second;
  return report.seat.life != seat.life || (report.founder != 0 && report.founder != founder);
}

/// The seats that a quorum or a restart may need.
inline std::vector<Seat> without_learner(std::vector<Seat> seats) {
  std::erase_if(seats, [](const Seat& seat) { return seat.learner; });
  return seats;
}

inline std::vector<NodeName> nodes_of(const std::vector<Seat>& seats) {
  std::vector<NodeName> nodes(seats.size());
  std::ranges::transform(seats, nodes.begin(), &Seat::node);
  return nodes;
}

/// From cluster.toml.
struct Origin {
  std::vector<NodeName> nodes;
  std::vector<NodeName> keepers;
  std::map<NodeName, std::string> addresses;
  std::string cluster;  ///< Its id.
  bool single_machine = false;
};

}  // namespace adhex::etcd
