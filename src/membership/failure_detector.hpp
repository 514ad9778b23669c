// Decides which nodes are down, which links are cut, and through SickNodes which nodes are slow or
// have a defect. A stalled node silences its neighbours too, so the leader takes nobody's word: it
// probes the nodes that are named, and the links between them.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <utility>

#include "membership/sick_nodes.hpp"

namespace adhex::membership {

/// Two nodes, the lesser name first.
using Link = std::pair<NodeName, NodeName>;

/// The nodes that each end of one cut can't reach. Neither group is likely to reach the other.
using Split = std::array<std::set<NodeName>, 2>;

class FailureDetector {
 public:
  struct Events {
    Callback settled;  ///< A suspicion has ended, or a link's verdict has changed.
    std::function<void(const NodeName&)> doubted;  ///< The node will probably be marked down.
    std::function<void(const Link&)> cut;  ///< It has held up a job, and has failed its test.
  };
  FailureDetector(Host& host, std::uint64_t term, Duration silence, MemberTable& members,
                  control::Publisher& publisher, JobLoads loads, Events events);

  /// Someone has not heard from `node` for this long.
  void suspect(const NodeName& node, Duration silent);
  /// The same, of a job's driver.
  void suspect_driver(const NodeName& node, Duration silent);
  /// A job is held up because one of these does not hear the other. It may be said again and again.
  void examine(const Trouble::Silence& silence);
  /// The same, and the job has ended its epoch for that.
  void suspect(const Trouble::Silence& silence);
  void receive(const control::Probe& probe);
  void receive(const NodeName& from, const control::HealthReport& report) {
    sick_nodes_.receive(from, report);
  }
  void receive(const control::SpeedReport& report) { sick_nodes_.receive(report); }
  void measure(Rates rates) { sick_nodes_.measure(std::move(rates)); }
  /// A computation hung on the node, and has since ended on others.
  void blame_for_hang(const NodeName& node) { sick_nodes_.blame_for_hang(node); }
  /// A node that was marked down `ago` turned out to be running.
  void reconsider(Duration ago);

  /// Goes on for a minute with the limit that the last leader published, and publishes it.
  void inherit(Duration silence);
  /// Raises the limit, as false alarms do, so that another pause of this length is waited out.
  void outlast(Duration pause);

  bool suspects(const NodeName& node) const;
  bool stalls(const NodeName& node) const;
  /// Pairs that both answer the leader, but should not share a job.
  std::vector<Link> cuts() const;
  /// In a cluster that has too many links to test them all.
  std::vector<Split> splits() const;
  /// The limit in force, which grows while false suspicions repeat.
  Duration silence() const { return silence_; }
  /// The limit without false suspicions. It grows with the cluster.
  Duration least_silence() const;
  control::Stamp stamp() const { return {term_, host_.now()}; }
  bool is_fresh(const control::Stamp& stamp) const;

 private:
  struct Suspicion {
    Duration silent_since;
    Duration opened;
    int probes = 0;
    bool stopped_a_job = false;  ///< Then only a long probe clears it.
    bool announced = false;
    bool may_be_cold = false;  ///< The path from this leader, when the suspicion began.
    bool is_reported = false;  ///< Some node has missed it.
  };
  struct LinkState {
    std::optional<Suspicion> test;
    bool cut = false;
    int strikes = 0;              ///< Jobs that it stopped lately.
    bool holds_up_a_job = false;  ///< Until the test has ended.
    bool loses_ghosts = false;    ///< Then it was no false alarm, though probes pass.
    std::optional<Duration> tested;
    Duration until{};  ///< When a cut is tested again, or else when it is forgotten.
  };
  void tick();
  void probe_nodes(bool judges);
  void probe(const NodeName& node, Suspicion& suspicion);
  void clear(const NodeName& node);
  Duration time_to_answer() const;
  bool awaits_path(const Suspicion& suspicion) const;
  bool is_overdue(const NodeName& node, const Suspicion& suspicion) const;
  bool probe_link(const Link& link, LinkState& state);
  void survey_around(const Link& cut, bool held_up_a_job);
  void test_links_of(const NodeName& node);
  void end_test(const Link& link, LinkState& state, bool passed);
  void false_alarm();
  void adjust_silence();

  Host& host_;
  std::uint64_t term_;
  Duration configured_silence_;
  Duration silence_;
  MemberTable& members_;
  control::Publisher& publisher_;
  Events events_;
  std::map<NodeName, Suspicion> suspicions_;
  std::map<Link, LinkState> links_;
  std::optional<Link> last_cut_;  ///< That held up a job.
  std::deque<Link> surveyed_;     ///< The cuts that give the splits.
  std::deque<Duration> false_alarms_;
  /// The longest that a node has lately taken to answer, and when it did.
  std::pair<Duration, Duration> slowest_answer_;
  SickNodes sick_nodes_;
  Duration last_tick_;
  Lifetime lifetime_;
};

}  // namespace adhex::membership
