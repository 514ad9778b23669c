#include "membership/speed_trials.hpp"

#include <algorithm>
#include <atomic>
#include <cmath>

namespace adhex::membership {
namespace {

/// About what a trial takes on each thread.
constexpr double trial_seconds = 0.02;
/// A whole cluster makes at most one trial in this time. That bounds the leader's messages, and the
/// load on a host that runs many nodes.
constexpr Duration between_any_trials = 25ms;
/// A first job that is placed blindly takes up to half as long again, so each node's first reports
/// come this many times as often.
constexpr int early_reports = 5;
/// Its first report is ready as it joins, and is the median of so many trials.
constexpr std::size_t trials_before_joining = 4;
constexpr Duration between_those = 150ms;
/// What each tick leaves of the stolen time, which so counts for about ten seconds.
constexpr double memory_of_stolen_time = 0.95;
/// The system counts in hundredths of a second, so a share of less than this is chance.
constexpr double least_wanted_seconds = 0.2;
constexpr double most_stolen_share = 0.75;
constexpr Duration between_looks = 4s;
/// Of its cores. A node that gets more says nothing.
constexpr double fair_part = 0.7;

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
  if (!settings.computes || !settings.speed_trial) return;
  lifetime_.repeat(host, 500ms, [this] { tick(); });
  if (!settings.single_machine) host.after({}, lifetime_.bind([this] { prepare_to_join(); }));
}

void SpeedTrials::prepare_to_join() {
  if (joiner_.admitted()) return report();
  if (running_ == 0 && unreported_.size() < trials_before_joining) run_trial();
  host_.after(between_those, lifetime_.bind([this] { prepare_to_join(); }));
}

void SpeedTrials::read_stolen_time() {
  // What slowdown_by_host() infers is known to hold only for machines of one core.
  if (host_.threads() > 1 || settings_.single_machine) return;
  const std::optional<Usage> usage = host_.usage();
  if (!usage) return;
  const double own = usage->pool + usage->event_own + usage->event_system + usage->background;
  const CoreTime now{usage->stolen, usage->stolen + own + usage->other_processes};
  const CoreTime last = std::exchange(last_read_, now).value_or(now);
  lately_ = {lately_.stolen * memory_of_stolen_time + now.stolen - last.stolen,
             lately_.wanted * memory_of_stolen_time + now.wanted - last.wanted};
}

/// An idle machine waits for its host at every waking, so it loses a far larger share than it will
/// at work. That is about the cube of it. It counts twice, since the machine's network then takes
/// more of what is left.
double SpeedTrials::slowdown_by_host() const {
  const double share = lately_.stolen / std::max(lately_.wanted, least_wanted_seconds);
  const double left = 1 - std::pow(std::clamp(share, 0.0, most_stolen_share), 3);
  return 1 / (left * left);
}

/// It is starved if its threads have had no core for most of the time for which they wanted one.
void SpeedTrials::look_at_cores() {
  found_ = {host_.name()};
  const std::optional<Usage> now = host_.usage();
  if (!now) return;
  const bool has_blocks = services_.has_blocks();
  const std::optional<Look> last = std::exchange(last_look_, Look{host_.now(), *now, has_blocks});
  if (!last || last->had_blocks != has_blocks) return;
  const double stolen = now->stolen - last->usage.stolen;
  const double passed = seconds(host_.now() - last->time);
  const double taken = now->other_processes - last->usage.other_processes;
  if (!has_blocks) {
    found_.left_idle = 1 - (taken + stolen) / passed;
    return;
  }
  const double used = now->pool - last->usage.pool;
  const double delayed = now->run_delay - last->usage.run_delay;
  const double least_denied = seconds(between_looks) / 4;
  found_.starved = delayed + stolen * host_.threads() > std::max(used, least_denied);
  // A quota delays threads too, and an idle node can't tell that it has one.
  if (delayed > least_denied && used < fair_part * (used + delayed) &&
      taken > (1 - fair_part) * passed)
    found_.left_to_blocks = used / (used + delayed);
}

void SpeedTrials::report() {
  if (unreported_.empty() || !joiner_.admitted()) return;
  std::ranges::sort(unreported_);
  found_.node = host_.name();
  found_.seconds = unreported_[(unreported_.size() - 1) / 2] * slowdown_by_host();
  send_(found_);
  unreported_.clear();
  ++reports_;
}

void SpeedTrials::tick() {
  read_stolen_time();
  const control::ClusterState& state = tree_.state();
  if (!joiner_.admitted() || state.single_machine() || tree_.is_filling()) return;
  if (std::exchange(term_, state.leader().term) != state.leader().term) pauses_.reset();
  const Duration now = host_.now();
  if (running_ > 0 || now < not_before_) return;
  const bool has_blocks = services_.has_blocks();
  if (has_blocks ? now < next_look_ : !pauses_.due(now)) return;
  if (has_blocks) next_look_ = now + between_looks;
  look_at_cores();
  const bool tries = !has_blocks || found_.starved;
  if (!tries && !found_.left_to_blocks) return;
  not_before_ = now + std::ssize(state.nodes()) * between_any_trials /
                          (reports_ < early_reports ? early_reports : 1);
  tries ? run_trial() : send_(found_);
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
    if (--running_ > 0 || !std::exchange(is_warm_, true) || *failed) return;
    unreported_.push_back(seconds(spent_) / host_.threads());
    report();
  };
  spent_ = {};
  running_ = host_.threads();
  for (int thread = 0; thread < host_.threads(); ++thread)
    host_.compute(
        {.work = work, .done = lifetime_.bind(done), .cost = trial_seconds * settings_.speed});
}

}  // namespace adhex::membership
