#include "control/mover.hpp"

#include <algorithm>

#include "control/line.hpp"

namespace adhex::control {
namespace {

constexpr std::size_t looks_per_tick = 8;
/// A move must promise to shorten an evaluation by this part, at every look for this long.
constexpr double least_gain = 0.15;
constexpr Duration time_to_be_sure = 8s;
constexpr Duration forgetting = 2min;

/// Seconds lost to a move. Every block loads again, and in reverse rebuilds its forward states.
double cost_of_moving(const LiveJob& live, double evaluation_seconds) {
  return 2 + evaluation_seconds * (live.standing.position.phase == Phase::reverse ? 0.3 : 0.05);
}

/// `rate` is the part of the job that was done in each second lately.
bool pays_twice(const LiveJob& live, double gain, double rate) {
  if (rate <= 0) return false;
  Weight evaluation;
  for (const Weight& block : live.demand.blocks) evaluation += block;
  const double evaluation_seconds =
      evaluation.seconds / live.demand.core_seconds * (1 - gain) / rate;
  const double gained = gain * (1 - live.standing.fraction_done) / rate;
  return gained >= 2 * cost_of_moving(live, evaluation_seconds);
}

}  // namespace

Mover::Mover(Host& host, const Roster& roster, JobBook& book, Epochs& epochs, const Siting& siting)
    : host_(host), roster_(roster), book_(book), epochs_(epochs), siting_(siting) {
  tick();
}

/// Planning takes time in step with the blocks, and must stay a small part of the leader's.
void Mover::tick() {
  const Duration pause = std::max<Duration>(500ms, look_around() * 200us);
  host_.after(pause, lifetime_.bind([this] { tick(); }));
}

/// Small jobs are neither moved nor counted: they are over before a move would be.
int Mover::look_around() {
  std::erase_if(habits_, [this](const auto& habit) { return !book_.live().contains(habit.first); });
  std::vector<LiveJob*> movable;
  for (auto& [id, live] : book_.live()) {
    if (live.can_yield() && !is_small(live)) movable.push_back(&live);
  }
  if (movable.empty()) return 0;
  Occupancy occupancy(roster_, host_.name());
  for (const auto& [id, live] : book_.live()) {
    if (holds_nodes(live) && !is_small(live)) occupancy.add(live);
  }
  const auto next = std::ranges::upper_bound(movable, last_looked_at_, {}, &LiveJob::id);
  std::rotate(movable.begin(), next, movable.end());
  movable.resize(std::min(movable.size(), looks_per_tick));
  int blocks = 0;
  for (LiveJob* live : movable) {
    blocks += static_cast<int>(live->demand.blocks.size());
    occupancy.subtract(*live);
    look_at(*live, occupancy);
    occupancy.add(*live);
    last_looked_at_ = live->id;
    // Two jobs that moved at once would both go for the same nodes.
    if (!live->yield.empty()) break;
  }
  return blocks;
}

/// On nodes that are not idle a job gains what others lose, so it goes there only if its user has
/// far less than their share. It can't wait for idle ones then: the waiting jobs take those first.
std::optional<Plan> Mover::better_site(const LiveJob& live, const Occupancy& others) const {
  const double due = fair_share(book_, others) - others.holdings()[live.user];
  double held = 0;
  for (const Share& share : live.run.shares) held += share.threads;
  if (2 * held <= std::min<double>(due, live.demand.blocks.size()))
    return siting_.best(live, others, due);
  return siting_.plan(live, others, Occupancy::Scope::idle);
}

void Mover::look_at(LiveJob& live, const Occupancy& occupancy) {
  for (const NodeName& node : live.run.placement.nodes) {
    if (roster_.find(node)->record.draining &&
        siting_.plan(live, occupancy, Occupancy::Scope::up)) {
      epochs_.yield(live, node + " is being drained");
      return;
    }
  }
  const std::optional<Plan> plan = better_site(live, occupancy);
  const std::vector<Candidate> nodes = occupancy.candidates(live.job, Occupancy::Scope::up);
  const double gain =
      plan ? 1 - plan->seconds / seconds_of(live.demand, nodes, live.run.placement) : 0;
  if (is_convinced(live, gain) && plan) epochs_.yield(live, cause_of(live, *plan));
}

bool Mover::is_convinced(const LiveJob& live, double gain) {
  const Duration now = host_.now();
  Habit& habit = habits_[live.id];
  const Duration wait = time_to_be_sure * (1 << habit.moves);
  // A move after a fault undoes the fault, and not the move before.
  if (live.run.epoch > habit.epoch || now - habit.moved_at > forgetting + wait) habit.moves = 0;
  if (gain < least_gain || habit.since < live.placed_at) {
    habit.since = now;
    habit.done_since = live.standing.fraction_done;
  }
  if (now - habit.since < wait) return false;
  const double rate = (live.standing.fraction_done - habit.done_since) / seconds(now - habit.since);
  if (!pays_twice(live, gain, rate)) return false;
  habit = {now, 0, std::min(habit.moves + 1, 6), now, live.run.epoch + 1};
  return true;
}

std::string Mover::cause_of(const LiveJob& live, const Plan& plan) const {
  const auto pace = [this](const NodeName& node) { return roster_.pace(*roster_.find(node)); };
  const NodeName& slowest = *std::ranges::min_element(live.run.placement.nodes, {}, pace);
  if (pace(slowest) < 1 && plan.weights.size() <= live.run.shares.size()) {
    return fmt::format("{} runs at {:.0f}% of its speed", slowest, 100 * pace(slowest));
  }
  return fmt::format("it runs faster on {} nodes as they are now", plan.placement.nodes.size());
}

}  // namespace adhex::control
