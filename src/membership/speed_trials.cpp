#include "membership/speed_trials.hpp"

#include <atomic>

namespace adhex::membership {
namespace {

/// About what a trial takes on each thread.
constexpr double trial_seconds = 0.02;
/// A whole cluster makes at most one trial in this time. That bounds the leader's messages, and the
/// load on a host that runs many nodes.
constexpr Duration between_any_trials = 25ms;

}  // namespace

SpeedTrials::SpeedTrials(Host& host, const control::NodeSettings& settings, const Joiner& joiner,
                         const HeartbeatTree& tree, const control::LocalServices& services,
                         Send send)
    : host_(host),
      settings_(settings),
      joiner_(joiner),
      tree_(tree),
      services_(services),
      send_(std::move(send)) {
  if (settings.computes && settings.speed_trial) lifetime_.repeat(host, 500ms, [this] { tick(); });
}

void SpeedTrials::tick() {
  const control::ClusterState& state = tree_.state();
  if (!joiner_.admitted() || state.single_machine()) return;
  if (std::exchange(term_, state.leader().term) != state.leader().term) pauses_.reset();
  const Duration now = host_.now();
  if (running_ > 0 || services_.has_blocks() || now < not_before_ || !pauses_.due(now)) return;
  not_before_ = now + std::ssize(state.nodes()) * between_any_trials;
  run_trial();
}

/// All threads run at once, as in a job: cores may share their arithmetic units, or a quota.
void SpeedTrials::run_trial() {
  const auto failed = std::make_shared<std::atomic<bool>>();
  const auto work = [failed, trial = settings_.speed_trial] {
    if (!trial()) *failed = true;
  };
  const auto done = [this, failed](Duration spent) {
    spent_ += spent;
    // A process's first trial touches fresh memory, which is far slower on a virtual machine.
    if (--running_ == 0 && std::exchange(is_warm_, true) && !*failed)
      send_({host_.name(), seconds(spent_) / host_.threads()});
  };
  spent_ = {};
  running_ = host_.threads();
  for (int thread = 0; thread < host_.threads(); ++thread)
    host_.compute(
        {.work = work, .done = lifetime_.bind(done), .cost = trial_seconds * settings_.speed});
}

}  // namespace adhex::membership
