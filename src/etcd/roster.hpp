// The words of the guard: lives, seats, generations, and what nodes tell each other of them.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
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
  ADHEX_FIELDS(node, address, life, disk, doomed, learner)
  bool operator==(const Seat&) const = default;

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
};

/// A generation that may lack acknowledged writes is this far above all known ones, so that its
/// jobs and epochs are numbered above those that only unreachable nodes have seen.
inline constexpr std::int64_t setback_leap = 100;

/// What is at stake in a line, should it meet a rival.
struct Past {
  /// The marks of the lines in which its records were last saved. A cluster life's id stands in
  /// where those are not known. None if it began empty, and has never had two voters.
  Marks saved_in;
  std::uint64_t order = 0;  ///< The last of its marks that an operator's order has added.
  /// Marks that keepers had noted, and that it has gone on without. Their orders are older than it.
  std::set<std::uint64_t> passed;
  std::int64_t last_unmarked = 0;  ///< The generation that it took over from an older release.
  std::int64_t ordered_at = 0;     ///< See Override::given_at.
  /// Until its second voter: the keepers that noted its order, and may not know that it was
  /// founded.
  std::set<NodeName> noted_by;
  /// The last mark that a restart has added only since a disk was replaced. It dropped nothing.
  std::uint64_t harmless = 0;
  ADHEX_FIELDS(saved_in, order, passed, last_unmarked, ordered_at, noted_by, harmless)
};

/// Who may vote, as of a position. It is stored among the records, and a life gets its seat before
/// it may start, so the roster always covers the members that can acknowledge a write.
struct Roster {
  Position position;
  std::vector<Seat> seats;
  ClusterLife cluster_life;
  Marks marks;  ///< Compare rosters by lines.hpp, never by their positions alone.
  Past past;
  /// Only in `known`: marks of the rivals that have given way. An old disk may bring one back.
  std::set<std::uint64_t> outlived;
  ADHEX_FIELDS(position, seats, cluster_life, marks, past, outlived)

  /// Anything may belong to a cluster whose life is not known.
  bool belongs_to(const ClusterLife& ours) const {
    return ours.id == 0 || cluster_life.id == ours.id || (cluster_life.id == 0 && ours.inherited);
  }
  bool has(Life life) const { return std::ranges::count(seats, life, &Seat::life) > 0; }
  bool has(const NodeName& node) const { return std::ranges::count(seats, node, &Seat::node) > 0; }
  std::size_t voters() const { return std::ranges::count_if(seats, &Seat::votes); }

  /// The mark that a second voter will add; 0 unless there is exactly one. No mark comes twice.
  std::uint64_t growth() const {
    if (voters() != 1) return 0;
    return mix(std::ranges::find_if(seats, &Seat::votes)->life + marks.size());
  }

  /// With other seats. A lone voter's old disk can restart by itself, so a second vote begins a
  /// later line, which that voter's life marks.
  Roster reseated(std::vector<Seat> others) const {
    Roster next{position, std::move(others), cluster_life, marks, past};
    if (voters() == 1 && next.voters() > 1) next.marks.push_back(growth());
    next.note_saving();
    return next;
  }

  /// Two voters may save at any moment.
  void note_saving() {
    if (voters() > 1 && !marks.empty()) past.saved_in = {marks.back()};
    if (voters() > 1) past.noted_by.clear();
  }

  /// Whether it was made for two voters or more. The note of an order was not, whatever its seats.
  bool is_for_saving() const {
    return voters() > 1 && !marks.empty() && past.saved_in == Marks{marks.back()};
  }

  /// Of an `entered`. A restart may have given that life a seat just before it got its order.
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
  ADHEX_FIELDS(seat, state, founder, holding, warning, damage, keeps_up, orders, failures,
               has_set_aside)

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
