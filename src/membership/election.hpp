// The leader is the keeper that last wrote the claim. It writes it again with every transaction,
// and several times a lease. Another keeper takes over, by compare-and-swap, once the claim has
// not changed for a lease, or sooner if the leader is silent or dead. Clocks decide only when: a
// deposed leader's transactions fail whatever its clock says. Time in which the records take no
// writes does not count against a leader that is still heard.
//
// A step that outlasts the lease would depose every leader that tries it. So the lease grows while
// short terms keep ending with their leaders alive. No other thread renews the claim, or a leader
// that hangs would stay for ever.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "control/stored.hpp"

namespace adhex::membership {

class Election {
 public:
  struct Events {
    /// `previous` is the node whose claim ran out, if any.
    std::function<void(const control::LeaderId& self, const NodeName& previous)> won;
    std::function<void(const control::LeaderId&)> saw;
    std::function<void(const std::string& reason)> unreadable;
    /// The silence limit that the leader has published. The lease follows it, up to three times its
    /// own length.
    std::function<Duration()> silence;
  };
  Election(Host& host, Records& records, Site site, Duration lease, Events events);

  /// It stands from the start, and until it wins. This has it stand again after `delay`.
  void stand(Duration delay);
  /// For some minutes, every keeper that has not done so too comes first.
  void give_way();

 private:
  void look();
  bool is_late_but_heard() const;
  void consider(const std::vector<Record>& found);
  void note_term(const NodeName& holder, std::uint64_t term);
  Duration lease() const;
  Duration end_of_lease(const NodeName& holder) const;
  bool is_dead(const NodeName& holder) const;
  void claim(std::int64_t revision, const NodeName& previous);

  Host& host_;
  Records& records_;
  Site site_;
  Duration lease_;
  Events events_;
  std::int64_t seen_revision_ = 0;
  Duration seen_since_{};
  Duration excused_{};  ///< For how long the records have kept this node waiting since then.
  std::optional<Duration> gave_way_;
  struct Term {
    NodeName holder;
    std::uint64_t number = 0;
    Duration began{};  ///< When this node first knew of it.
  };
  std::optional<Term> term_;
  int short_terms_ = 0;                    ///< Since the last long one.
  std::map<NodeName, Duration> replaced_;  ///< When this node last took over from each.
  Lifetime lifetime_;
};

}  // namespace adhex::membership
