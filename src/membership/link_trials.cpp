#include "membership/link_trials.hpp"

#include <algorithm>

namespace adhex::membership {
namespace {

/// So many that the way from and to the leader hardly counts, and a lossy link spoils most laps.
constexpr int trips_in_a_lap = 36;
constexpr std::size_t laps_in_a_trial = 9;
constexpr int times_as_long = 5;
/// A probe may be lost, so the next does not wait for longer.
constexpr Duration longest_lap = 2s;
constexpr Duration between_trials = 3s;
constexpr Duration between_a_nodes_trials = 5s;
constexpr Duration verdicts_last = 30s;
/// A job whose busiest node computes for more of the time is held back by no link.
constexpr double unhindered = 0.7;
/// A load is what the suspect carries in this time, or a little if that is less. A link that
/// carries more than the most is not loaded.
constexpr Duration time_of_load = 4s;
constexpr double least_load = 64 << 10;
constexpr double most_load = 8 << 20;

bool explains_delay(const control::Traffic& own, const control::Traffic& other) {
  constexpr double clearly = 1.25;
  return own.now > clearly * other.now && clearly * own.now > other.most;
}

}  // namespace

bool PassedLaps::is_repeat(const control::Probe& probe) {
  constexpr std::size_t remembered = 8 * laps_in_a_trial;  // Those of two trials.
  if (probe.route.size() < trips_in_a_lap) return false;
  const Lap lap{probe.stamp.term, probe.stamp.time, probe.route[0], probe.route[1]};
  const auto known = std::ranges::find(hops_, lap, [](const auto& of) { return of.first; });
  if (known == hops_.end()) {
    hops_.emplace_back(lap, probe.hop);
    if (hops_.size() > remembered) hops_.pop_front();
    return false;
  }
  return probe.hop <= std::exchange(known->second, std::max(known->second, probe.hop));
}

LinkTrials::LinkTrials(Host& host, std::uint64_t term, const MemberTable& members, JobLoads loads)
    : host_(host), term_(term), members_(members), loads_(std::move(loads)) {}

void LinkTrials::doubt(const NodeName& from, const control::DoubtedLink& link) {
  Doubt& doubt = doubts_[link.peer];
  doubt = {doubt.trips + link.trip, from};
}

bool LinkTrials::is_its_own(const control::Probe& probe) {
  return probe.traffic && probe.route.size() > 2;
}

void LinkTrials::receive(const control::Probe& probe) {
  if (!trial_) return;
  if (std::optional<Load>& load = trial_->load; load && probe.stamp.time == load->began) {
    std::optional<Duration>& lap = load->laps[{probe.route[0], probe.route[1]}];
    if (!lap) lap = host_.now() - load->began;
    return;
  }
  const auto track = trial_->tracks.find({probe.route[0], probe.route[1]});
  if (track == trial_->tracks.end()) return;
  if (probe.route.size() < trips_in_a_lap) {
    trial_->traffic[probe.route[1]] = probe.traffic.value_or(control::Traffic{});
    return;
  }
  const auto lap = track->second.find(probe.stamp.time);
  if (lap != track->second.end() && !lap->second) lap->second = host_.now() - lap->first;
}

void LinkTrials::tick() {
  const Duration now = host_.now();
  std::erase_if(tried_, [&](const auto& of) { return now - of.second > between_a_nodes_trials; });
  std::erase_if(failed_, [&](const auto& of) {
    return now - of.second > verdicts_last || !members_.answers(of.first);
  });
  if (!trial_ && !doubts_.empty() && now >= next_choice_) choose_trial();
  if (!trial_) return;
  const auto has_lost_an_end = [this](const auto& track) {
    return !members_.answers(track.first.first) || !members_.answers(track.first.second);
  };
  if (std::ranges::any_of(trial_->tracks, has_lost_an_end)) return trial_.reset();
  if (is_slower(*trial_, trial_->suspect, trial_->fellow) || is_slow_between(*trial_)) {
    failed_[trial_->suspect] = now;
  } else if (is_slower(*trial_, trial_->fellow, trial_->suspect)) {
    failed_[trial_->fellow] = now;
  } else if (goes_on(*trial_)) {
    return;
  }
  tried_[trial_->suspect] = now;
  next_choice_ = now + between_trials;
  trial_.reset();
}

void LinkTrials::choose_trial() {
  next_choice_ = host_.now() + between_trials;
  const std::map<NodeName, Doubt> doubts = std::exchange(doubts_, {});
  const std::vector<JobLoad> jobs = loads_();
  const NodeName* suspect = nullptr;
  const JobLoad* held_back = nullptr;
  for (const JobLoad& job : jobs) {
    if (!job.running_since || job.busiest >= unhindered || job.nodes.size() < 2) continue;
    for (const NodeName& node : job.nodes) {
      if (!doubts.contains(node) || tried_.contains(node) || !members_.answers(node)) continue;
      if (suspect != nullptr && doubts.at(node).trips <= doubts.at(*suspect).trips) continue;
      suspect = &node;
      held_back = &job;
    }
  }
  if (suspect != nullptr) begin(*suspect, doubts.at(*suspect).from, *held_back);
}

/// The fellow had best be as far from the witnesses, and as busy. The others take turns, so that no
/// sick one spoils every trial.
void LinkTrials::begin(const NodeName& suspect, const NodeName& accuser, const JobLoad& job) {
  std::vector<NodeName> others;
  for (const auto& [name, node] : members_.nodes()) {
    if (name != suspect && node.answers() && !node.slow_link && !node.stalls)
      others.push_back(name);
  }
  if (others.size() < 2) return;
  std::ranges::rotate(others, others.begin() + static_cast<int>(++trials_ / 2 % others.size()));
  const std::set<NodeName> in_job(job.nodes.begin(), job.nodes.end());
  const auto zone = [this](const NodeName& node) { return members_.find(node)->record.offer.zone; };
  std::ranges::stable_partition(others, [&](const auto& node) { return in_job.contains(node); });
  if (trials_ % 2 == 0)
    std::ranges::stable_partition(others, [&](const auto& node) { return node == accuser; });
  std::ranges::stable_partition(others,
                                [&](const auto& node) { return zone(node) == zone(suspect); });
  Trial& trial = trial_.emplace(Trial{suspect, others[0], others[0] == accuser});
  for (std::size_t witness = 1; witness < std::min<std::size_t>(3, others.size()); ++witness) {
    for (const NodeName& end : {suspect, others[0]}) trial.tracks[{others[witness], end}] = {};
  }
}

void LinkTrials::send_lap(const Ends& ends, Duration began, Bytes padding) {
  const auto& [one, other] = ends;
  std::vector<NodeName> route{one};
  for (int trip = 0; trip < trips_in_a_lap; ++trip) route.insert(route.end(), {other, one});
  route.push_back(host_.name());
  send(host_, one,
       control::Probe{{term_, began}, route, 0, std::move(padding), control::Traffic{}});
}

/// Returns whether any lap is awaited.
bool LinkTrials::run_laps(Trial& trial) {
  bool awaits = false;
  for (auto& [ends, track] : trial.tracks) {
    const bool is_under_way = !track.empty() && !track.rbegin()->second &&
                              host_.now() - track.rbegin()->first < longest_lap;
    awaits = awaits || is_under_way || track.size() < laps_in_a_trial;
    if (is_under_way || track.size() == laps_in_a_trial) continue;
    const control::Stamp stamp{term_, host_.now()};
    track[stamp.time];
    send_lap(ends, stamp.time, {});
    // The verdict may come before a slow lap ends.
    const std::vector<NodeName> route{ends.first, ends.second, host_.name()};
    send(host_, ends.first,
         control::Probe{.stamp = stamp, .route = route, .traffic = control::Traffic{}});
  }
  return awaits;
}

std::pair<Duration, Duration> LinkTrials::median_lap(const Track& track) const {
  std::vector<Duration> least;
  std::vector<Duration> most;
  for (const auto& [began, took] : track) {
    least.push_back(took.value_or(host_.now() - began));
    if (took) most.push_back(*took);
  }
  least.resize(laps_in_a_trial, Duration{});
  most.resize(laps_in_a_trial, Duration::max());
  std::ranges::sort(least);
  std::ranges::sort(most);
  return {least[laps_in_a_trial / 2], most[laps_in_a_trial / 2]};
}

bool LinkTrials::goes_on(Trial& trial) {
  if (!trial.load) {
    const bool is_suspect_slower =
        trial.traffic.size() == 2 && has_slower_laps(trial, trial.suspect, trial.fellow);
    if (!is_suspect_slower && run_laps(trial)) return true;
    const auto is_quick = [this](const auto& track) {
      return median_lap(track.second).second < trips_in_a_lap * quick_trip;
    };
    // A load on a link that is full would take the place of ghosts, and mislead the next trial.
    const NodeName& witness = trial.tracks.begin()->first.first;
    const Ends to_fellow{witness, trial.fellow};
    if (is_suspect_slower) {
      begin_load(trial, {to_fellow});
    } else if (trial.fellow_complained && std::ranges::all_of(trial.tracks, is_quick)) {
      begin_load(trial, {to_fellow, {witness, trial.suspect}, {trial.fellow, trial.suspect}});
    }
  }
  const auto is_under_way = [](const auto& lap) { return !lap.second; };
  return trial.load && std::ranges::any_of(trial.load->laps, is_under_way) &&
         host_.now() - trial.load->began < 2 * time_of_load;
}

void LinkTrials::begin_load(Trial& trial, const std::vector<Ends>& laps) {
  const double bytes =
      std::max(trial.traffic[trial.suspect].now * seconds(time_of_load), least_load);
  if (bytes > most_load) return;
  Load& load = trial.load.emplace(Load{host_.now(), bytes});
  const auto padding = static_cast<std::size_t>(bytes / (2 * trips_in_a_lap));
  for (const Ends& ends : laps) {
    load.laps[ends] = std::nullopt;
    send_lap(ends, load.began, Bytes::adopt(std::string(padding, '\0')));
  }
}

bool LinkTrials::is_slower(const Trial& trial, const NodeName& node, const NodeName& other) const {
  if (trial.traffic.size() < 2) return false;
  control::Traffic others = trial.traffic.at(other);
  if (trial.load) {
    for (const auto& [ends, took] : trial.load->laps) {
      if (took && ends.second == other)
        others.most = std::max(others.most, trial.load->bytes / seconds(*took));
    }
  }
  return !explains_delay(trial.traffic.at(node), others) && has_slower_laps(trial, node, other);
}

bool LinkTrials::has_slower_laps(const Trial& trial, const NodeName& node,
                                 const NodeName& other) const {
  return std::ranges::all_of(trial.tracks, [&](const auto& track) {
    const NodeName& witness = track.first.first;
    const Duration lap = median_lap(trial.tracks.at({witness, node})).first;
    return lap > trips_in_a_lap * quick_trip &&
           lap / times_as_long > median_lap(trial.tracks.at({witness, other})).second;
  });
}

/// A machine that stalls would hold up its lap with the witness too.
bool LinkTrials::is_slow_between(const Trial& trial) const {
  const Ends both{trial.fellow, trial.suspect};
  if (!trial.load || !trial.load->laps.contains(both)) return false;
  const Duration between = trial.load->laps.at(both).value_or(host_.now() - trial.load->began);
  return between > longest_lap && std::ranges::all_of(trial.load->laps, [&](const auto& lap) {
           return lap.first == both || (lap.second && *lap.second < between / times_as_long);
         });
}

std::set<NodeName> LinkTrials::slow() const {
  std::set<NodeName> nodes;
  for (const auto& [node, time] : failed_) nodes.insert(node);
  return nodes;
}

}  // namespace adhex::membership
