// A node that has no blocks times a short, fixed computation on all its threads now and then. So
// the leader knows which machines are slow before it places a job, and learns when a machine that
// it has relieved is quick again. A node that has blocks is measured by them.
#pragma once

#include "control/local_services.hpp"
#include "membership/joiner.hpp"

namespace adhex::membership {

class SpeedTrials {
 public:
  using Send = std::function<void(const control::SpeedReport&)>;
  SpeedTrials(Host& host, const control::NodeSettings& settings, const Joiner& joiner,
              const HeartbeatTree& tree, const control::LocalServices& services, Send send);

 private:
  void prepare_to_join();
  void report();
  void tick();
  void run_trial();

  Host& host_;
  const control::NodeSettings& settings_;
  const Joiner& joiner_;
  const HeartbeatTree& tree_;
  const control::LocalServices& services_;
  Send send_;
  /// A leader begins with no speeds, so it gets the first few soon.
  control::Backoff pauses_{500ms, 5s};
  std::uint64_t term_ = 0;
  Duration not_before_{};
  int running_ = 0;  ///< The tasks of the present trial.
  Duration spent_{};
  std::vector<double> unreported_;  ///< The seconds of trials.
  std::int64_t reports_ = 0;
  bool is_warm_ = false;
  Lifetime lifetime_;
};

}  // namespace adhex::membership
