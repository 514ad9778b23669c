#include "control/watch.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace adhex::control {
namespace {

/// No verdict rests on fewer, whatever the clock says, since the leader may have been paused.
constexpr int least_probes = 5;
constexpr int most_limits = 8;
constexpr int ticks_per_silence = 15;
constexpr Duration time_apart = 20s;
constexpr Duration memory_of_false_alarms = 3min;

}  // namespace

Watch::Watch(Host& host, std::uint64_t term, Duration silence, Roster& roster, Publisher& publisher,
             Callback settled)
    : host_(host),
      term_(term),
      least_silence_(silence),
      silence_(silence),
      roster_(roster),
      publisher_(publisher),
      settled_(std::move(settled)),
      last_tick_(host.now()) {
  lifetime_.repeat(host, silence / ticks_per_silence, [this] { tick(); });
}

void Watch::doubt(const NodeName& node, Duration silent) {
  if (!roster_.answers(node) || node == host_.name() || doubts_.contains(node)) return;
  doubts_[node] = {host_.now() - std::min(silent, silence_), host_.now(), 1};
  send(host_, node, Probe{stamp(), {node, host_.name()}});
}

void Watch::doubt(const Trouble::Silence& silence) {
  doubt(silence.suspect, silence_);
  doubt(silence.witness, {});
  if (silence.suspect == silence.witness) return;
  const Link link = std::minmax(silence.witness, silence.suspect);
  Wire& wire = wires_[link];
  if (wire.test) return;
  ++wire.strikes;
  wire.test = Doubt{host_.now(), host_.now()};
  probe_link(link, wire);
}

void Watch::receive(const Probe& probe) {
  if (probe.stamp.term != term_) return;
  const NodeName& node = probe.route.front();
  const auto doubt = doubts_.find(node);
  if (doubt != doubts_.end() && probe.stamp.time >= doubt->second.opened) {
    doubts_.erase(doubt);
    settled_();
  }
  const auto wire = probe.route.size() > 2 ? wires_.find({node, probe.route[1]}) : wires_.end();
  if (wire != wires_.end() && wire->second.test && probe.stamp.time >= wire->second.test->opened) {
    end_test(wire->second, true);
  }
}

void Watch::tick() {
  if (host_.now() - std::exchange(last_tick_, host_.now()) > least_silence_ / 3) {
    for (auto& [node, doubt] : doubts_) doubt = {doubt.silent_since, host_.now()};
  }
  probe_nodes();
  for (auto wire = wires_.begin(); wire != wires_.end();) {
    wire = probe_link(wire->first, wire->second) ? std::next(wire) : wires_.erase(wire);
  }
  adjust_silence();
}

/// A node whose bytes keep coming gets longer, since its answer may be behind a large message. If
/// none comes even then, it can't hear.
void Watch::probe_nodes() {
  const Duration now = host_.now();
  std::map<NodeName, Duration> lost;
  for (auto& [node, doubt] : doubts_) {
    const Duration heard = host_.last_heard(node).value_or(doubt.silent_since);
    const bool overdue =
        now - std::max(heard, doubt.silent_since) > silence_ || now - doubt.opened > 2 * silence_;
    const bool dead = host_.absence(node) == Absence::dead;
    if (!roster_.answers(node) || dead || (doubt.probes >= least_probes && overdue)) {
      lost[node] = now - doubt.silent_since;
    } else {
      ++doubt.probes;
      send(host_, node, Probe{stamp(), {node, host_.name()}});
    }
  }
  for (const auto& [node, silent] : lost) {
    doubts_.erase(node);
    roster_.mark_down(node, silent, host_.absence(node));
    settled_();
  }
}

/// Returns whether the link is worth remembering.
bool Watch::probe_link(const Link& link, Wire& wire) {
  const auto& [a, b] = link;
  if (!roster_.answers(a) || !roster_.answers(b)) {
    settled_();
    return false;
  }
  if (!wire.test && host_.now() < wire.until) return true;
  if (!wire.test && !wire.cut) return false;
  if (!wire.test) wire = {.test = Doubt{host_.now(), host_.now()}, .cut = true, .strikes = 1};
  // Until both answer the leader, a lost probe says nothing about the link.
  if (!doubts_.contains(a) && !doubts_.contains(b) && ++wire.test->probes > least_probes) {
    if (!wire.cut) spdlog::warn("{} and {} can't reach each other, and are kept apart", a, b);
    end_test(wire, false);
  } else {
    send(host_, a, Probe{stamp(), {a, b, a, host_.name()}});
  }
  return true;
}

/// A link that keeps stopping jobs is avoided even though it carries probes.
void Watch::end_test(Wire& wire, bool passed) {
  if (passed && !wire.cut) false_alarm();
  wire.cut = !passed || wire.strikes >= 3;
  wire.test.reset();
  wire.until = host_.now() + time_apart;
  settled_();
}

void Watch::reconsider(Duration ago) {
  if (ago < silence_) false_alarm();
}

void Watch::outlast(Duration pause) {
  const auto wanted = std::min<std::int64_t>(pause / least_silence_ + 2, most_limits);
  while (std::ssize(false_alarms_) < wanted) false_alarms_.push_back(host_.now());
  adjust_silence();
}

void Watch::false_alarm() {
  const bool same_stall = !false_alarms_.empty() && host_.now() - false_alarms_.back() < silence_;
  if (!same_stall) false_alarms_.push_back(host_.now());
  adjust_silence();
}

/// The first false alarm is forgiven. Each further one adds the least limit, up to eight times it.
void Watch::adjust_silence() {
  while (!false_alarms_.empty() && host_.now() - false_alarms_.front() > memory_of_false_alarms) {
    false_alarms_.pop_front();
  }
  const Duration silence =
      least_silence_ * std::clamp(static_cast<int>(false_alarms_.size()), 1, most_limits);
  if (std::exchange(silence_, silence) != silence) publisher_.set_silence(silence);
}

bool Watch::doubts(const NodeName& node) const {
  return doubts_.contains(node) || std::ranges::any_of(wires_, [&](const auto& entry) {
           const auto& [link, wire] = entry;
           return wire.test && !wire.cut && (link.first == node || link.second == node);
         });
}

std::vector<Link> Watch::cuts() const {
  std::vector<Link> cuts;
  for (const auto& [link, wire] : wires_) {
    if (wire.cut) cuts.push_back(link);
  }
  return cuts;
}

bool Watch::is_fresh(const Stamp& stamp) const {
  return stamp.term == term_ && host_.now() - stamp.time < 2 * silence_;
}

}  // namespace adhex::control
