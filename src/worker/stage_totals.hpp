// The totals of one stage, over a node's blocks and the nodes below it. Each part is added once.
// Signals bring millions of exact sums, and those are added on the compute pool, since they would
// silence the node for seconds.
#pragma once

#include <deque>

#include "base/fingerprint.hpp"
#include "protocol/orders.hpp"

namespace adhex::worker {

class StageTotals {
 public:
  /// `settled` is called when the pool has caught up.
  StageTotals(Host& host, JobId job, Callback settled);

  void add(sweep::PackedTotals part);
  /// Turns the `shares` into `share_totals`. Every part must have been added.
  void round_shares();

  bool is_settled() const { return changes_.empty(); }
  /// Once it is settled.
  const sweep::PackedTotals& sum() const;
  /// Likewise: whether no bit has flipped in the sum while it waited for the slowest block.
  bool is_sound() const;

 private:
  struct Sum {
    sweep::PackedTotals totals;
    Fingerprint seal = fingerprint(totals);  ///< One that was wrong stays so.

    void change(const std::function<void(sweep::PackedTotals&)>& make);
  };
  struct Change {
    std::function<void(sweep::PackedTotals&)> make;
    std::size_t bytes = 0;  ///< Of the sums that it brings.
  };
  void enqueue(Change change);
  void work_off();

  Host& host_;
  JobId job_;
  Callback settled_;
  std::shared_ptr<Sum> sum_ = std::make_shared<Sum>();
  std::deque<Change> changes_;  ///< The pool is making the first, and has the sum meanwhile.
  bool is_rounded_ = false;
  Lifetime lifetime_;
};

}  // namespace adhex::worker
