// Decides when a node's etcd member starts and stops, so that no member ever votes on what a disk
// says. A restarted node can't know that its disk is current, so:
//
//  1. A member lives and dies with one process. What it leaves on disk is only ever read.
//  2. While a quorum is alive, a returning node joins it as a new member (tending.hpp).
//  3. Without one, the whole roster stops, and founds a new generation from the best of its copies
//     (founding.hpp). A life enters one generation only, and a generation is seeded only once all
//     its lives have entered it. So two can't both be founded, and the old one is dead by then.
//
// Old disks or an operator can still fork the records, so all of this holds within the line that a
// node follows. lines.hpp says what happens when two lines meet.
//
// Ending a life is always safe, since to the others it is a crash.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "etcd/founding.hpp"
#include "etcd/lines.hpp"
#include "etcd/obedience.hpp"
#include "etcd/relays.hpp"
#include "etcd/replica.hpp"
#include "etcd/survey.hpp"
#include "etcd/witnesses.hpp"
#include "protocol/records.hpp"

namespace adhex::etcd {

struct GuardSettings {
  Origin origin;
  std::string address;
  std::uint64_t machine = 0;                     ///< See Seat.
  std::uint64_t instance = 0;                    ///< Likewise.
  bool is_named = false;                         ///< By --name.
  bool has_had_name = false;                     ///< Its folder was once given it, or a seat.
  Duration patience = std::chrono::seconds(10);  ///< With a silent keeper.
  /// Calls back once this node's member has synced all writes so far, and never if that fails.
  std::function<void(Callback)> catch_up;
};

class Guard {
 public:
  Guard(Host& host, Replica& replica, GuardSettings settings);

  /// Whether this life's member has served. It may be without a quorum at the moment.
  bool is_keeper() const { return life_.has_served; }
  RecordsHealth health() const;
  void set_view(const View& view);
  /// Asks this node once, though neither the cluster's file nor a roster may say where it is.
  void introduce(const NodeName& node, const std::string& address);
  void once_in_two_zones(Callback saved) { witnesses_.then(std::move(saved)); }
  /// Whether the node has read its disk, without which it can judge no order.
  bool is_open() const { return life_.state != Report::State::opening; }
  /// Of its member.
  Line line() const;
  bool follows(const Line& line) const;
  /// See founding.hpp.
  bool is_impostor() const { return is_impostor_; }
  /// For an impostor: the name of its own machine's empty seat.
  std::optional<NodeName> name_of_its_machine() const;

  /// Gets nothing once the ordered generation serves, and no lost disk can bring back the one
  /// before. Otherwise it gets the reason.
  using Obeyed = std::function<void(std::optional<Failure>)>;
  /// Gives the reason if it refuses at once, and then `obeyed` does not run.
  std::optional<Failure> obey(Override order, Obeyed obeyed = {});

 private:
  using State = Report::State;

  /// All that ends with a life.
  struct Current {
    Life id = 0;
    State state = State::opening;
    Launch launch;
    Seed seed = Seed::own_copy;
    bool has_served = false;
    bool has_failed = false;
    bool has_set_aside = false;
    bool busy = false;      ///< A call to the replica is under way.
    Duration unserved{};    ///< Counted in ticks, so that a pause of this node adds nothing.
    Duration stalled{};     ///< The part of that for which all keepers have answered.
    Duration canvassed{};   ///< For which all listed nodes have been asked.
    Duration unanswered{};  ///< Of the call to the replica.
    Duration lag{};         ///< For which others have served, and it has not.
    int looks_in_vain = 0;  ///< In a row, at which it led etcd and got nothing confirmed.
    Duration led_in_vain{};
    int stood_still = 0;  ///< At so many looks in a row.
    int led_amiss = 0;    ///< Likewise: it has led etcd, though another keeper should.
    std::optional<std::uint64_t> handed_lead_in;  ///< A term of the cluster's leader.
    Duration seats_changed{};                     ///< When, or when a keeper's node restarted.
    /// Keepers that have just restarted or got their seats, until they are heard to serve.
    std::set<NodeName> awaited;
    std::set<NodeName> failing;         ///< See RecordsHealth.
    std::map<NodeName, Duration> hung;  ///< For which each has been heard to read its disk.
    Verdict verdict;
    std::string damage;
    Duration damaged_for{};
    Duration leaver_waited{};
    std::int64_t learnt = 0;  ///< See Standing.
    std::optional<Duration> learnt_at;
  };

  // In guard_invariants.cpp.
  /// The only way in which a life changes its state.
  void become(State next);
  /// Runs at each change of state, and after each tick, order and answer of the replica.
  void check_invariants() const;

  void tick(Duration period);
  void tick_after(Duration delay, Duration period);
  void await(const NodeName& keeper);
  void witness(Life life, const Callback& answer) const;
  std::optional<NodeName> first_awaited() const;
  Duration next_period() const;
  Seat seat() const;
  Report report() const;
  bool is_named() const;
  void check_name();
  std::string warning(const Reports& reports) const;
  bool knows_its_line() const { return has_read_disk_ || !holding_.known.seats.empty(); }
  void hear_of(const NodeName& from, const Roster& known);
  bool follow(const Roster& line);
  void learn(const Roster& known);
  void remember();
  void face_rivals();
  std::set<NodeName> whom_to_ask(const Reports& reports);
  bool is_concerned() const;
  bool is_refilling() const;

  void begin_life(Duration delay);
  void end_life(const std::string& reason, Duration delay = {});
  void opened(Holding holding);
  void advance_order(Duration period);
  void close_generation();
  void end_members(const Reports& reports);
  void be_awaited(const Scene& scene);
  void await_order(Roster roster);
  void conclude_order(std::optional<Failure> failure);
  void consider_founding(Reports reports, Duration period);
  void enter(const Launch& launch, Seed seed = Seed::own_copy);

  void look_for_lag(const Reports& reports, Duration period);
  void watch(const Reports& reports, Duration period);
  std::optional<std::string> reason_to_end(const Reports& reports) const;
  void inspected(const Standing& standing);
  void seed_if_all_entered();
  void adopt(Roster roster);
  void tend(const Standing& standing);
  void place_etcds_lead(const Situation& now);

  /// Makes a callback for the replica that does nothing once this life is over.
  template <class F>
  auto in_this_life(F callback) {
    life_.busy = true;
    return lifetime_.bind([this, id = life_.id, callback](auto... results) {
      if (id != life_.id) return;
      life_.busy = false;
      callback(std::move(results)...);
      check_invariants();
    });
  }

  Host& host_;
  Replica& replica_;
  GuardSettings settings_;
  Survey survey_;
  View view_;
  Holding holding_;
  Marks line_on_disk_ = holding_.known.marks;  ///< See Report.
  Current life_;
  Witnesses witnesses_{host_, life_.launch.roster,
                       std::bind_front(&Survey::ask_to_witness, &survey_)};
  bool is_impostor_ = false;
  bool has_read_disk_ = false;    ///< Or has tried, and failed.
  std::set<NodeName> strangers_;  ///< They follow rival lines.
  std::set<NodeName> introduced_;
  Standoff standoff_;
  std::optional<Obedience> obedience_;
  Obeyed obeyed_;
  std::string failure_;  ///< Of the disk or of etcd, until the records are served.
  int failures_ = 0;
  std::string warning_;
  std::vector<NodeName> with_set_aside_;
  Duration backoff_{};
  std::optional<Duration> lagged_at_;
  Duration remembered_at_{};
  Duration gossiped_at_{};
  Relays relays_;
  std::size_t next_to_canvass_ = 0;
  Duration ticked_at_{};
  std::uint64_t ticks_set_ = 0;  ///< Only the last one runs.
  Lifetime lifetime_;
};

}  // namespace adhex::etcd
