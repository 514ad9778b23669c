// A node that has no blocks times a short, fixed computation on all its threads now and then. So
// the leader knows which machines are slow before it places a job, and learns when a machine that
// it has relieved is quick again. A node that has blocks is measured by them. But they
// compare it only with their job's other nodes, so while it is starved of cores it makes trials
// too. Those scatter too widely to show a core that is only half taken, so it also tells how much
// of its cores it gets, and an idle node how much it would get.
//
// A crowded host lets a virtual machine that has just woken run for as long as a trial takes. So a
// trial is also weighed by the time that the host has lately stolen from the machine.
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
  void look_at_cores();
  void read_stolen_time();
  double slowdown_by_host() const;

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
  /// Seconds of the machine's core.
  struct CoreTime {
    double stolen = 0;
    double wanted = 0;  ///< Stolen or used.
  };
  std::optional<CoreTime> last_read_;
  CoreTime lately_;
  Duration next_look_{};
  struct Look {
    Duration time;
    Usage usage;
    bool had_blocks;
  };
  std::optional<Look> last_look_;
  control::SpeedReport found_;  ///< By that look.
  Lifetime lifetime_;
};

}  // namespace adhex::membership
