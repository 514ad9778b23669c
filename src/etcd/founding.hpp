// When a new generation may be founded, and from whose copy.
//
// Every acknowledged write is on the disks of a majority of the roster. So if the whole roster of
// the best copy is idle, and only a minority of its disks went bad, that copy lacks nothing: a
// later write, a change of the roster included, would have made one of theirs better.
#pragma once

#include <set>
#include <string>

#include "etcd/roster.hpp"

namespace adhex::etcd {

struct Verdict {
  enum class Kind : std::uint8_t {
    served,   ///< A quorum is alive, so join it instead.
    wait,     ///< For some of `needed`.
    canvass,  ///< The disks heard so far prove too little. Ask all nodes what they remember.
    lost,     ///< Too much is gone to be sure.
    found,
  };
  Kind kind = Kind::wait;
  NodeName source;            ///< Holds the best copy, and is the one to found.
  std::set<NodeName> needed;  ///< These get the seats.
  std::string reason;         ///< For the operator, unless `served`.
  /// One of `needed` that gets no seat. It may hide a write, so the founding counts as a setback.
  NodeName passed_over;
  Roster roster;  ///< The one that is restarted.
};

/// `canvassed`: all nodes have been asked for long enough that the silent ones can be passed over.
/// `long_silent`: keepers that have been silent, hung or impostors for long enough to count as bad
/// disks. Of those, only one that has answered all along is in `reports`.
/// `strays`: see Standoff.
Verdict judge(const Origin& origin, const Reports& reports, bool canvassed,
              const std::set<NodeName>& long_silent, const std::set<NodeName>& strays);

/// What the source of a verdict to found launches.
Launch launch_of(const Verdict& verdict, const Origin& origin, const Reports& reports,
                 std::int64_t next_generation);

/// Whether the node speaks for the keeper in `seat`. An address proves nothing, nor does a name
/// that is listed for it: a new machine may have got both, while the keeper is only late. A node
/// without the seat's disk counts among the bad disks.
bool fills(const Report& report, const Seat& seat);

/// Whether it has a voter's name without filling its seat. It then counts as silent, and stays out
/// of the cluster, until that seat is gone.
bool is_impostor(const Report& report, const Roster& roster);

/// The seats that a restart waits for. A learner is in no quorum, and a lone voter has every write.
std::vector<Seat> holders(const Roster& roster);

/// The report with the most advanced copy, the first by name among equals; null if none has one.
const Report* best_copy(const Reports& reports);

/// Whether they differ only in what needs no keeping.
bool have_equal_copies(const Report& one, const Report& other);

/// Above every generation that the reporting nodes have entered or heard of.
std::int64_t next_generation(const Reports& reports);

/// The life that a new generation continues. If no node knows of one, it is `fresh`.
/// But inherited records get one id each time, since going back to their release drops it.
ClusterLife life_to_continue(const Origin& origin, const Reports& reports, ClusterLife fresh);

/// What to tell an operator who can't bring the missing keepers or disks back.
std::string way_out(const NodeName& node);

}  // namespace adhex::etcd
