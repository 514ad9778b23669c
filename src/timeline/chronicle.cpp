#include "timeline/chronicle.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "protocol/branches.hpp"
#include "timeline/packing.hpp"

namespace adhex::timeline {
namespace {

constexpr std::size_t most_recent_periods = 4096;
constexpr Duration least_copy_period = std::chrono::seconds(1);
constexpr Duration settled_copy_period = std::chrono::seconds(30);
/// Copies take no more than 25 kB/s.
constexpr Duration copy_period_per_byte = std::chrono::microseconds(40);
/// A sample may wait for a report at each level of the tree.
constexpr Duration longest_climb = 5 * order_period;

Period period_of(Phase phase, bool in_pass) {
  if (phase == Phase::forward && !in_pass) return Period::between_passes;
  switch (phase) {
    case Phase::loading:
      return Period::loading;
    case Phase::forward:
      return Period::forward;
    case Phase::reverse:
      return Period::reverse;
    case Phase::coarse:
      return Period::coarse;
    case Phase::finishing:
      break;
  }
  return Period::finishing;
}

/// No job may fail for its timeline's sake.
Timeline earlier_timeline(const Assignment& assignment) {
  try {
    if (!assignment.timeline.packed.empty()) return unpack(assignment.timeline.packed);
  } catch (const Failure& failure) {
    spdlog::warn("job {} starts its timeline afresh: {}", assignment.id, failure.what());
  }
  return {};
}

}  // namespace

Duration sample_period(std::size_t nodes) {
  return std::max<Duration>(order_period / 2, std::chrono::milliseconds(nodes));
}

Chronicle::Chronicle(const Host& host, const Assignment& assignment)
    : host_(host),
      assignment_(assignment),
      timeline_(earlier_timeline(assignment)),
      began_(host.now()),
      next_copy_(began_ + least_copy_period) {
  // The leader counts the time between epochs too, but a new one may know only of the last save.
  start_ = timeline_.seconds;
  if (assignment.seconds_so_far > 0) {
    timeline_.loaded_at = timeline_.loaded_at.value_or(0);
    start_ = std::max(start_, *timeline_.loaded_at + assignment.seconds_so_far);
  }
  add_events();
  recent_.emplace_back(start_, Period::loading);
  timeline_.begin_span(Period::loading, 0, 0);
  add_members();
}

/// A copy may be older than the end of its epoch. The time between goes to the copy's last period.
void Chronicle::add_events() {
  const std::vector<Event>& events = timeline_.events;
  const Epoch last_begun = events.empty() ? 0 : events.back().epoch;
  double interrupted = start_;
  for (const Interruption& ended : assignment_.interruptions) {
    if (ended.epoch < last_begun) continue;
    const double at = std::max(start_ - ended.seconds_ago, 0.0);
    interrupted = std::min(interrupted, at);
    timeline_.add_event({at, ended.epoch, true, ended.cause});
  }
  if (!timeline_.spans.empty()) timeline_.extend(interrupted);
  timeline_.begin_span(Period::interrupted, 0, 0);
  timeline_.extend(start_);
  const std::vector<NodeName>& nodes = assignment_.placement.nodes;
  timeline_.add_event({start_, assignment_.epoch, false,
                       fmt::format("nodes: {}; driver: {}", nodes.size(), nodes.front())});
}

void Chronicle::add_members() {
  std::vector<Track>& tracks = timeline_.tracks;
  std::map<NodeName, std::uint32_t> known;
  for (std::uint32_t i = 0; i < tracks.size(); ++i) known[tracks[i].name] = i;
  timeline_.mean.threads = 0;
  for (const Share& share : assignment_.shares) timeline_.mean.threads += share.threads;
  for (const NodeName& name : assignment_.placement.nodes) {
    const int threads = assignment_.shares.at(members_.size()).threads;
    Member& member = members_.emplace_back(Member{.reported = start_});
    member.weight = static_cast<double>(threads) / std::max(timeline_.mean.threads, 1);
    if (const auto found = known.find(name); found != known.end()) {
      member.track = found->second;
    } else if (tracks.size() < most_tracks) {
      member.track = tracks.size();
      tracks.push_back({name, threads});
    }
  }
  timeline_.make_room(start_);
}

void Chronicle::add(const TimeSample& sample) {
  if (sample.node >= members_.size()) return;
  Member& member = members_[sample.node];
  // A repeat adds nothing. Nor may a node whose clock is ahead report on the future.
  const double from = std::max(sample.from, member.reported);
  const double to = std::min(sample.to, now());
  if (!(from < to)) return;
  const double share = (to - from) / (sample.to - sample.from);
  Figures figures;
  std::ranges::transform(sample.figures, figures.values.begin(),
                         [&](float value) { return std::isfinite(value) ? share * value : 0; });
  Awaited awaited;
  for (const auto& [node, waited] : sample.awaited) {
    if (node >= members_.size()) continue;
    if (const auto track = members_[node].track) add_wait(awaited, *track, share * waited);
  }
  add(member, from, to, figures, awaited);
}

void Chronicle::add(Member& member, double from, double to, const Figures& figures,
                    const Awaited& awaited) {
  member.reported = to;
  Figures for_mean = figures;
  for (std::size_t i = 0; i < first_count; ++i) for_mean.values[i] *= member.weight;
  Track* track = member.track ? &timeline_.tracks[*member.track] : nullptr;
  timeline_.spread(timeline_.mean, from, to, for_mean, {});
  if (track != nullptr) {
    timeline_.spread(*track, from, to, figures, awaited);
    for (const auto& [node, waited] : awaited) add_wait(track->awaited, node, waited);
  }

  std::array<double, period_count> shares{};
  double until = to;
  for (auto period = recent_.rbegin(); until > from; ++period) {
    const bool is_oldest = period + 1 == recent_.rend();
    const double since = is_oldest ? from : std::clamp(period->first, from, until);
    shares.at(static_cast<std::size_t>(period->second)) += (until - since) / (to - from);
    until = since;
  }
  for (std::size_t i = 0; i < period_count; ++i) {
    if (shares[i] == 0) continue;
    timeline_.mean.totals[i].add(for_mean, shares[i]);
    if (track != nullptr) track->totals[i].add(figures, shares[i]);
  }
}

void Chronicle::follow(const Position& position, bool in_pass) {
  const Period period = period_of(position.phase, in_pass);
  const Span& last = timeline_.spans.back();
  if (last.period == period && last.evaluation == position.evaluation && last.beat == position.beat)
    return;
  timeline_.extend(now());
  timeline_.begin_span(period, position.evaluation, position.beat);
  if (recent_.size() == most_recent_periods) recent_.pop_front();
  recent_.emplace_back(timeline_.seconds, period);
}

void Chronicle::loaded() {
  if (!timeline_.loaded_at) timeline_.loaded_at = now();
}

std::optional<double> Chronicle::job_seconds() const {
  return timeline_.loaded_at ? std::optional(now() - *timeline_.loaded_at) : std::nullopt;
}

void Chronicle::saved(const Position& position) {
  timeline_.extend(now());
  timeline_.add_save(position.step);
}

TimelineCopy Chronicle::copy() {
  timeline_.extend(now());
  Bytes packed = pack(timeline_);
  const Duration for_size = copy_period_per_byte * static_cast<std::int64_t>(packed.size());
  const Duration for_age = std::min((host_.now() - began_) / 20, settled_copy_period);
  next_copy_ = host_.now() + std::max({least_copy_period, for_size, for_age});
  return {assignment_.id, assignment_.epoch, timeline_.seconds, std::move(packed)};
}

/// The nodes behind a silent one in the tree can't be heard, and so are not blamed.
TimelineCopy Chronicle::close() {
  const double end = now();
  const double patience = seconds(sample_period(members_.size()) + longest_climb);
  for (std::vector<std::size_t> to_visit{0}; !to_visit.empty();) {
    const std::size_t place = to_visit.back();
    to_visit.pop_back();
    Member& member = members_[place];
    if (end - member.reported > patience) {
      Figures figures;
      figures[Figure::silent] = end - member.reported;
      add(member, member.reported, end, figures, {});
    } else {
      const auto [first, last] = children_places(members_.size(), place);
      for (std::size_t child = first; child < last; ++child) to_visit.push_back(child);
    }
  }
  return copy();
}

}  // namespace adhex::timeline
