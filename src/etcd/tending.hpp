// How a serving generation keeps the right members: one change at a time, and none that would put
// its quorum at risk.
//
// A vote that raises the quorum goes only to a member that runs already. So a newcomer to an odd
// number of voters is a learner first. etcd gives it its vote before the roster does, and even then
// each write is on a majority of the other seats, so that a restart can do without it.
#pragma once

#include <set>
#include <vector>

#include "etcd/roster.hpp"
#include "protocol/view.hpp"

namespace adhex::etcd {

struct Change {
  enum class Kind : std::uint8_t { add, promote, remove };
  Kind kind = Kind::add;
  Seat seat;
};

/// A change as the calls that make it. They are made in order, and the first failure ends them.
struct Step {
  enum class Kind : std::uint8_t {
    add_member,
    promote_member,  ///< If it is a learner.
    remove_member,   ///< If it is one.
    set_seats,       ///< If nobody else has changed the roster since the change was chosen.
  };
  Kind kind = Kind::set_seats;
  std::vector<Seat> seats;
};

/// Whichever step is the last to happen, the roster still covers the members that have started.
std::vector<Step> steps_of(const Change& change, const Roster& roster);

/// What a serving keeper knows.
struct Situation {
  NodeName self;
  Launch launch;
  std::vector<Life> members;  ///< By etcd's own list.
  Reports reports;
  std::set<NodeName> silent;  ///< For a second or more.
  std::set<NodeName> lost;    ///< Silent for longer than the cluster's patience.
  std::set<NodeName> long_lost;
  bool leaver_is_overdue = false;  ///< It has waited long enough for a successor.
  bool leaver_is_new = false;      ///< So the news of other nodes' notices may be on its way.
  std::map<NodeName, std::size_t> missed;  ///< How many nodes are silent to each.
};

/// Where one zone has most seats, nothing is saved unless a keeper elsewhere gets a seat and hears
/// etcd's leader. So a keeper leaves that lead and the tending to one that misses fewer nodes.
std::optional<Seat> better_linked(const NodeName& keeper, const Situation& now, const View& view);
/// The cluster's leader writes through its own member, which takes twice as long unless that leads
/// etcd. This is its seat, if it is another keeper, all serve, and its links are no worse.
std::optional<Seat> leader_to_follow(const Situation& now, const View& view);

/// The nodes that could take a seat, on machines that have none. Those with a defect count only
/// if there is no other.
std::vector<NodeName> candidates(const Roster& roster, const View& view);

/// Those that should get the next seat. If none is vacant, they would spread the seats over zones.
std::vector<NodeName> best_candidates(const Roster& roster, const View& view, const Origin& origin,
                                      const std::set<NodeName>& lost = {});

/// Whether another keeper should be added, if there is a candidate. That may be to take over a seat
/// from a zone that has too many.
bool has_vacancy(const Roster& roster, const View& view, const Origin& origin);

/// Whether another zone has most seats, so that saves may wait for this keeper.
bool is_witness(const NodeName& keeper, const Roster& roster, const View& view);
/// Whether all other seats are in one other zone, so that nothing is saved without this keeper.
bool is_only_witness(const NodeName& keeper, const Roster& roster, const View& view);
bool has_leaver(const Roster& roster, const View& view);
bool all_voters_serve(const Roster& roster, const Reports& reports);

/// The keepers that an order has replaced, while too few of their disks say so. Until then it is
/// not confirmed, and its line gets no second voter and saves nothing, since they would restart
/// without it if its disk were lost.
std::vector<NodeName> unaware_keepers(const Roster& roster, const Reports& reports,
                                      const View& view, const Origin& origin);

/// Nothing if all is well, or if tending is another keeper's turn. Two may tend at once by
/// mistake, which costs only needless changes.
std::optional<Change> next_change(const Situation& now, const View& view, const Origin& origin);

}  // namespace adhex::etcd
