// Finds a machine whose network holds a job back, whether by delay, loss or a low rate.
//
// Ghosts that come late are only grounds for a trial, since nodes differ in what they send, and a
// job's only two nodes accuse each other. In a trial, a short probe runs laps between a witness and
// the suspect, and another between that witness and a fellow of the suspect's. The suspect's link
// is slow if its laps mostly take many times as long, for each of two witnesses. Busy cores and a
// slow network delay all laps alike. But laps also queue behind ghosts, so a link is not slow
// beside one that carries less, unless that one has lately shown that it can carry more.
//
// If that settles nothing and the suspect carries little, a lap of long probes follows. It
// shows whether the fellow's link can carry more. In every second trial the fellow is the node that
// complained, and the way between the two is loaded too. If only that is slow, so is a link between
// sound machines, and the suspect takes the blame.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <tuple>

#include "membership/job_load.hpp"
#include "membership/member_table.hpp"

namespace adhex::membership {

/// No link is doubted or called slow for a round trip of this length.
inline constexpr Duration quick_trip = std::chrono::milliseconds(5);

/// The laps that a node has lately passed on. Messages may be repeated, and if repeats were passed
/// on too, a probe would multiply at each trip.
class PassedLaps {
 public:
  /// Notes the probe, and tells whether it is of a lap that has already got this far.
  bool is_repeat(const control::Probe& probe);

 private:
  /// The term and the time at which it began, the witness, and the other end.
  using Lap = std::tuple<std::uint64_t, Duration, NodeName, NodeName>;
  std::deque<std::pair<Lap, std::uint32_t>> hops_;
};

class LinkTrials {
 public:
  LinkTrials(Host& host, std::uint64_t term, const MemberTable& members, JobLoads loads);

  void doubt(const NodeName& from, const control::DoubtedLink& link);
  static bool is_its_own(const control::Probe& probe);
  void receive(const control::Probe& probe);
  /// Call it twice a second.
  void tick();
  /// Those that have lately failed a trial.
  std::set<NodeName> slow() const;

 private:
  /// When each lap began, and how long it took if it has ended.
  using Track = std::map<Duration, std::optional<Duration>>;
  struct Doubt {
    Duration trips{};  ///< All that were reported since the last choice.
    NodeName from;     ///< The last.
  };
  using Ends = std::pair<NodeName, NodeName>;
  struct Load {
    Duration began;
    double bytes;  ///< Of each lap.
    std::map<Ends, std::optional<Duration>> laps;
  };
  struct Trial {
    NodeName suspect;
    NodeName fellow;
    bool fellow_complained;
    std::map<Ends, Track> tracks;  ///< By the witness, and the other end.
    std::map<NodeName, control::Traffic> traffic;
    std::optional<Load> load;
  };
  void choose_trial();
  void begin(const NodeName& suspect, const NodeName& accuser, const JobLoad& job);
  void send_lap(const Ends& ends, Duration began, Bytes padding);
  bool run_laps(Trial& trial);
  /// The least and the most that the median of all its laps can come to.
  std::pair<Duration, Duration> median_lap(const Track& track) const;
  /// With its laps, and then its load. Returns whether anything is awaited.
  bool goes_on(Trial& trial);
  void begin_load(Trial& trial, const std::vector<Ends>& laps);
  bool is_slower(const Trial& trial, const NodeName& node, const NodeName& other) const;
  bool has_slower_laps(const Trial& trial, const NodeName& node, const NodeName& other) const;
  bool is_slow_between(const Trial& trial) const;

  Host& host_;
  std::uint64_t term_;
  const MemberTable& members_;
  JobLoads loads_;
  std::map<NodeName, Doubt> doubts_;
  Duration next_choice_{};
  std::optional<Trial> trial_;
  std::size_t trials_ = 0;
  // When a node's last trial ended, and when it last failed one.
  std::map<NodeName, Duration> tried_;
  std::map<NodeName, Duration> failed_;
};

}  // namespace adhex::membership
