#include "membership/failure_detector.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/crowd.hpp"

namespace adhex::membership {
namespace {

/// No verdict rests on fewer, whatever the clock says, since the leader may have been paused.
constexpr int least_probes = 5;
constexpr int most_limits = 8;
constexpr int ticks_per_silence = 15;
constexpr Duration time_apart = 20s;
/// After a late tick, answers may be waiting in the sockets.
constexpr Duration time_to_read = 20ms;
constexpr int most_strikes = 3;
constexpr int limits_to_remember = 15;
/// In a larger cluster, only the ends of a few cuts have all their links tested.
constexpr std::size_t most_nodes_surveyed = 64;
constexpr std::size_t most_cuts_surveyed = 4;
constexpr Duration memory_of_false_alarms = 3min;
constexpr Duration memory_of_slow_answers = 30s;
/// After a fault all of a job's nodes are probed. Repeats must leave time to read their answers.
constexpr std::size_t most_repeats_in_a_tick = 128;

}  // namespace

FailureDetector::FailureDetector(Host& host, std::uint64_t term, Duration silence,
                                 MemberTable& members, control::Publisher& publisher,
                                 JobLoads loads, Events events)
    : host_(host),
      term_(term),
      configured_silence_(silence),
      silence_(silence),
      members_(members),
      publisher_(publisher),
      events_(std::move(events)),
      sick_nodes_(host, term, members, std::move(loads)),
      last_tick_(host.now()) {
  lifetime_.repeat(host, silence / ticks_per_silence, [this] { tick(); });
}

void FailureDetector::suspect(const NodeName& node, Duration silent) {
  if (!members_.answers(node) || node == host_.name()) return;
  const auto [entry, is_new] = suspicions_.try_emplace(
      node, Suspicion{.silent_since = host_.now() - std::min(silent, silence_),
                      .opened = host_.now(),
                      .may_be_cold = crowd::may_be_cold(host_, node, members_.nodes().size())});
  if (silent > Duration{}) entry->second.is_reported = true;
  if (is_new) probe(node, entry->second);
}

void FailureDetector::suspect_driver(const NodeName& node, Duration silent) {
  suspect(node, silent);
  if (silent > silence_ && suspicions_.contains(node)) suspicions_.at(node).stopped_a_job = true;
}

void FailureDetector::probe(const NodeName& node, Suspicion& suspicion) {
  ++suspicion.probes;
  send(host_, node,
       control::Probe{stamp(),
                      {node, host_.name()},
                      0,
                      suspicion.stopped_a_job ? control::padding() : Bytes()});
}

/// Had the suspect's heartbeats stopped, it would be under suspicion already. So it gets some time.
void FailureDetector::examine(const Trouble::Silence& silence) {
  const Link link = std::minmax(silence.witness, silence.suspect);
  if (!members_.answers(link.first) || !members_.answers(link.second)) return;
  const auto known = links_.find(link);
  const bool just_passed = known != links_.end() && !known->second.test && !known->second.cut &&
                           known->second.tested > host_.now() - silence_ / 2;
  if (just_passed || (known != links_.end() && known->second.holds_up_a_job)) return;
  suspect(silence.suspect, silence_ / 2);
  suspect(silence.witness, {});
  for (const NodeName& node : {silence.suspect, silence.witness}) {
    if (suspicions_.contains(node)) suspicions_.at(node).stopped_a_job = true;
  }
  if (silence.suspect == silence.witness) return;
  LinkState& state = links_[link];
  state.holds_up_a_job = true;
  state.loses_ghosts = silence.loses_ghosts;
  if (state.test) return;
  state.test = Suspicion{host_.now(), host_.now()};
  probe_link(link, state);
}

void FailureDetector::suspect(const Trouble::Silence& silence) {
  const Link link = std::minmax(silence.witness, silence.suspect);
  if (const auto known = links_.find(link); known != links_.end() && !known->second.test)
    known->second.tested.reset();
  examine(silence);
  const auto state = links_.find(link);
  if (state == links_.end() || !state->second.test) return;
  if (!std::exchange(state->second.test->stopped_a_job, true)) ++state->second.strikes;
  if (!silence.loses_ghosts) return;
  spdlog::warn("ghosts from {} never reach {}, so the two are kept apart", silence.suspect,
               silence.witness);
  state->second.loses_ghosts = true;
  state->second.strikes = most_strikes;
}

void FailureDetector::clear(const NodeName& node) {
  const Suspicion suspicion = suspicions_.extract(node).mapped();
  const Duration took = host_.now() - suspicion.opened;
  const auto [slowest, when] = slowest_answer_;
  if (!suspicion.may_be_cold && (took > slowest || host_.now() - when > memory_of_slow_answers))
    slowest_answer_ = {took, host_.now()};
  events_.settled();
}

void FailureDetector::receive(const control::Probe& probe) {
  if (probe.stamp.term != term_) return;
  if (LinkTrials::is_its_own(probe)) return sick_nodes_.receive(probe);
  const NodeName& node = probe.route.front();
  const auto suspicion = suspicions_.find(node);
  if (suspicion != suspicions_.end() && probe.stamp.time >= suspicion->second.opened &&
      (!suspicion->second.stopped_a_job || !probe.padding.empty())) {
    clear(node);
  }
  const auto state = probe.route.size() > 2 ? links_.find({node, probe.route[1]}) : links_.end();
  if (state != links_.end() && state->second.test &&
      probe.stamp.time >= state->second.test->opened) {
    end_test(state->first, state->second, true);
  }
}

void FailureDetector::tick() {
  const Duration gap = host_.now() - std::exchange(last_tick_, host_.now());
  if (gap > silence_) {  // The answers may have gone with their connections.
    for (auto& [node, suspicion] : suspicions_) {
      suspicion.opened = host_.now();
      suspicion.probes = 0;
      suspicion.announced = false;
    }
  }
  const bool late = gap > configured_silence_ / 3;
  probe_nodes(!late);
  if (late) host_.after(time_to_read, lifetime_.bind([this] { probe_nodes(true); }));
  for (auto state = links_.begin(); state != links_.end();) {
    state = probe_link(state->first, state->second) ? std::next(state) : links_.erase(state);
  }
  adjust_silence();
}

/// Where others answer slowly too, a probe gets twice as long as they.
Duration FailureDetector::time_to_answer() const {
  const auto [slowest, when] = slowest_answer_;
  const Duration others = host_.now() - when > memory_of_slow_answers ? Duration() : slowest;
  return std::min(2 * others, most_limits * least_silence());
}

/// Its parent in the tree still hears the node, so the probe may only be waiting for its path.
bool FailureDetector::awaits_path(const Suspicion& suspicion) const {
  return suspicion.may_be_cold && !suspicion.is_reported &&
         host_.now() - suspicion.opened < crowd::limits_for_a_cold_path * silence_;
}

/// A node whose bytes keep coming gets longer, since its answer may be behind a large message. If
/// none comes even then, it can't hear.
bool FailureDetector::is_overdue(const NodeName& node, const Suspicion& suspicion) const {
  const Duration now = host_.now();
  const Duration heard = host_.last_heard(node).value_or(suspicion.silent_since);
  const Duration asked = now - suspicion.opened;
  return suspicion.probes >= least_probes && asked >= time_to_answer() && !awaits_path(suspicion) &&
         (now - std::max(heard, suspicion.silent_since) > silence_ || asked > 2 * silence_);
}

void FailureDetector::probe_nodes(bool judges) {
  const Duration now = host_.now();
  std::map<NodeName, Duration> lost;
  std::vector<std::pair<int, NodeName>> unanswered;
  for (auto& [node, suspicion] : suspicions_) {
    const Duration heard = host_.last_heard(node).value_or(suspicion.silent_since);
    const bool dead = host_.absence(node) == Absence::dead;
    const bool likely_lost = !awaits_path(suspicion) && now - suspicion.opened > silence_ / 30 &&
                             now - std::max(heard, suspicion.silent_since) > silence_ / 3;
    if ((dead || likely_lost) && !std::exchange(suspicion.announced, true)) events_.doubted(node);
    if (!members_.answers(node) || dead || (judges && is_overdue(node, suspicion))) {
      lost[node] = now - suspicion.silent_since;
    } else {
      unanswered.emplace_back(suspicion.probes, node);
    }
  }
  if (unanswered.size() > most_repeats_in_a_tick) {
    std::ranges::sort(unanswered);
    unanswered.resize(most_repeats_in_a_tick);
  }
  for (const auto& [probes, node] : unanswered) probe(node, suspicions_.at(node));
  for (const auto& [node, silent] : lost) {
    suspicions_.erase(node);
    members_.mark_down(node, silent, host_.absence(node));
    events_.settled();
  }
}

/// Returns whether the link is worth remembering.
bool FailureDetector::probe_link(const Link& link, LinkState& state) {
  const auto& [a, b] = link;
  if (!members_.answers(a) || !members_.answers(b)) {
    events_.settled();
    return false;
  }
  if (!state.test && host_.now() < state.until) return true;
  if (!state.test && !state.cut) return false;
  if (!state.test) state = {.test = Suspicion{host_.now(), host_.now()}, .cut = true, .strikes = 1};
  if (state.test->probes >= least_probes && awaits_path(*state.test)) return true;
  const bool has_had_time = !crowd::is_large(members_.nodes().size()) ||
                            host_.now() - state.test->opened >= time_to_answer();
  // Until both answer the leader, a lost probe says nothing about the link.
  if (!suspicions_.contains(a) && !suspicions_.contains(b) && ++state.test->probes > least_probes &&
      has_had_time) {
    if (!state.cut) {
      spdlog::warn("{} and {} can't reach each other, and are kept apart", a, b);
      survey_around(link, state.holds_up_a_job);
    }
    end_test(link, state, false);
  } else {
    send(host_, a, control::Probe{stamp(), {a, b, a, host_.name()}, 0, control::padding()});
  }
  return true;
}

/// A cut seldom comes alone, and each that a job has to find costs it an epoch.
/// Among many nodes a survey is dear, so it takes two cuts that no one machine explains.
void FailureDetector::survey_around(const Link& cut, bool held_up_a_job) {
  if (members_.nodes().size() > most_nodes_surveyed) {
    if (!held_up_a_job) return;
    const Link last = std::exchange(last_cut_, cut).value_or(cut);
    const bool is_second = links_.contains(last) && links_.at(last).cut &&
                           std::set{last.first, last.second, cut.first, cut.second}.size() == 4;
    const auto is_in_a_survey = [](const auto& of) {
      return of.second.test && !of.second.cut && !of.second.holds_up_a_job;
    };
    if (!is_second || std::ranges::any_of(links_, is_in_a_survey)) return;
    surveyed_.push_back(cut);
    if (surveyed_.size() > most_cuts_surveyed) surveyed_.pop_front();
  }
  test_links_of(cut.first);
  test_links_of(cut.second);
}

void FailureDetector::test_links_of(const NodeName& node) {
  const Suspicion test{.silent_since = host_.now(),
                       .opened = host_.now(),
                       .may_be_cold = crowd::is_large(members_.nodes().size())};
  for (const auto& [other, member] : members_.nodes()) {
    if (other == node || !member.answers()) continue;
    links_.try_emplace(std::minmax(node, other), LinkState{test});
  }
}

/// A link that keeps stopping jobs is avoided even though it carries probes.
void FailureDetector::end_test(const Link& link, LinkState& state, bool passed) {
  const bool held_up_a_job = std::exchange(state.holds_up_a_job, false);
  if (passed && !state.cut && held_up_a_job && !state.loses_ghosts) false_alarm();
  state.cut = !passed || state.strikes >= most_strikes;
  state.test.reset();
  state.tested = host_.now();
  // Only a job can find that fault again, and it takes several limits to.
  const bool hides_a_fault = passed && state.strikes > 0;
  state.until = host_.now() + time_apart + (hides_a_fault ? limits_to_remember * silence_ : 0s);
  if (state.cut && held_up_a_job) events_.cut(link);
  events_.settled();
}

Duration FailureDetector::least_silence() const {
  return crowd::least_silence(configured_silence_, members_.nodes().size());
}

void FailureDetector::inherit(Duration silence) {
  if (silence > least_silence())
    false_alarms_.assign(silence / least_silence(), host_.now() - memory_of_false_alarms * 2 / 3);
  adjust_silence();
  publisher_.set_silence(silence_);
}

void FailureDetector::reconsider(Duration ago) {
  if (ago < silence_) false_alarm();
}

void FailureDetector::outlast(Duration pause) {
  if (pause > most_limits * least_silence()) return;  // No limit would outlast it.
  const auto wanted = std::min<std::int64_t>(pause / least_silence() + 2, most_limits);
  while (std::ssize(false_alarms_) < wanted) false_alarms_.push_back(host_.now());
  adjust_silence();
}

void FailureDetector::false_alarm() {
  const bool same_stall = !false_alarms_.empty() && host_.now() - false_alarms_.back() < silence_;
  if (!same_stall) false_alarms_.push_back(host_.now());
  adjust_silence();
}

/// The first false alarm is forgiven. Each further one adds the least limit, up to eight times it.
void FailureDetector::adjust_silence() {
  while (!false_alarms_.empty() && host_.now() - false_alarms_.front() > memory_of_false_alarms) {
    false_alarms_.pop_front();
  }
  const Duration silence =
      least_silence() * std::clamp(static_cast<int>(false_alarms_.size()), 1, most_limits);
  if (std::exchange(silence_, silence) != silence) publisher_.set_silence(silence);
}

bool FailureDetector::suspects(const NodeName& node) const {
  return suspicions_.contains(node) || std::ranges::any_of(links_, [&](const auto& entry) {
           const auto& [link, state] = entry;
           return state.test && !state.cut && (link.first == node || link.second == node);
         });
}

bool FailureDetector::stalls(const NodeName& node) const {
  const MemberEntry* member = members_.find(node);
  return member != nullptr && member->health.stalls(host_.now());
}

std::vector<Link> FailureDetector::cuts() const {
  std::vector<Link> cuts;
  for (const auto& [link, state] : links_) {
    if (state.cut) cuts.push_back(link);
  }
  return cuts;
}

std::vector<Split> FailureDetector::splits() const {
  std::vector<Split> splits;
  for (const Link& cut : surveyed_) {
    if (!links_.contains(cut) || !links_.at(cut).cut) continue;
    Split& split = splits.emplace_back();
    for (const auto& [a, b] : cuts()) {
      if (a == cut.first || b == cut.first) split[0].insert(a == cut.first ? b : a);
      if (a == cut.second || b == cut.second) split[1].insert(a == cut.second ? b : a);
    }
  }
  return splits;
}

bool FailureDetector::is_fresh(const control::Stamp& stamp) const {
  return stamp.term == term_ && host_.now() - stamp.time < 2 * silence_;
}

}  // namespace adhex::membership
