#include "control/recorder.hpp"

#include <spdlog/spdlog.h>

#include <map>
#include <utility>

namespace adhex::control {
namespace {

// A transaction takes more changes until it would pass one of these.
constexpr std::size_t most_bytes = part_bytes + (4 << 10);
constexpr std::size_t most_keys = 500;

constexpr Duration retry_pause = 20ms;
constexpr Duration slow_commit = 1s;
/// A write of a piece gives a silent holder up after this long.
constexpr Duration standstill = 2s;
constexpr Duration longest_outage = 10s;

std::size_t bytes_of(const Change& change) {
  std::size_t bytes = 0;
  for (const Record& put : change.puts) bytes += put.key.size() + put.value.size();
  return bytes;
}

/// A record that can't be read was not written by this build, and so not by this leader.
bool holds(const Record& record, const Claim& claim) {
  return record.value == to_record(keys::leader, claim).value;
}

}  // namespace

Recorder::Recorder(Host& host, Records& records, const LeaderId& self, Duration lease,
                   Callback deposed)
    : host_(host),
      records_(records),
      claim_{self},
      revision_(static_cast<std::int64_t>(self.term)),
      deposed_(std::move(deposed)),
      parts_(self.term),
      longest_gap_(std::max(lease, standstill)),
      begin_soon_(host, [this] { begin(); }) {
  lifetime_.repeat(host, lease / 5, [this, lease] {
    const Duration late = host_.now() - std::exchange(ticked_, host_.now()) - lease / 5;
    if (late > lease / 2)
      spdlog::warn("renewing the lead is {:.1f} s late, since this node stood still",
                   seconds(late));
    begin();
  });
  begin_soon_.pull();
}

void Recorder::finish_loading() {
  for (Change& erasure : parts_.take_leftovers()) change(std::move(erasure));
}

void Recorder::change(Change change) {
  for (Change& step : parts_.cut(std::move(change))) entries_.push_back({std::move(step), {}});
  begin_soon_.pull();
}

void Recorder::then(Callback confirmed) {
  then_in_any_zone([this, saved = Callback(askers_.value().bind(std::move(confirmed)))] {
    before_first_view_ ? before_first_view_->push_back(saved) : records_.once_in_two_zones(saved);
  });
}

void Recorder::note_first_view() {
  const auto held = std::exchange(before_first_view_, std::nullopt);
  ADHEX_CHECK(held.has_value());
  for (const Callback& saved : *held) records_.once_in_two_zones(saved);
}

void Recorder::then_in_any_zone(Callback confirmed) {
  entries_.push_back({{}, std::move(confirmed)});
  begin_soon_.pull();
}

void Recorder::end_transaction() { entries_.push_back({.begins_transaction = true}); }

std::shared_ptr<const Ahead> Recorder::write_ahead(Record record, Callback ready) {
  std::shared_ptr<Ahead> ahead = parts_.plan_ahead(std::move(record));
  if (!ahead) return nullptr;
  ahead->waiting.push_back(std::move(ready));
  begin_soon_.pull();
  return ahead;
}

void Recorder::step_ahead() {
  auto step = is_stepping_ahead_ ? std::nullopt : parts_.step_ahead();
  if (!step) return;
  is_stepping_ahead_ = true;
  entries_.push_back({std::move(step->first), [this, finished = std::move(step->second)] {
                        is_stepping_ahead_ = false;
                        begin_soon_.pull();
                        if (!finished) return;
                        finished->is_ready = true;
                        for (const Callback& ready : std::exchange(finished->waiting, {})) ready();
                      }});
}

/// Under a long lease, a pause of the keepers shows only in the transaction that waits for them.
bool Recorder::stands_still() const {
  const Duration now = host_.now();
  return now - succeeded_ > longest_gap_ || (in_flight_ && now - begun_ > standstill);
}

Duration Recorder::steady_for() const {
  return stands_still() ? Duration{} : host_.now() - steady_since_;
}

void Recorder::forget() {
  askers_.emplace();
  entries_.clear();
  entries_in_flight_ = 0;
}

void Recorder::begin() {
  if (in_flight_) return;
  step_ahead();
  std::map<std::string, std::optional<Bytes>> latest;
  std::size_t bytes = 0;
  for (entries_in_flight_ = 0; entries_in_flight_ < entries_.size(); ++entries_in_flight_) {
    if (entries_[entries_in_flight_].begins_transaction && !latest.empty()) break;
    const Change& change = entries_[entries_in_flight_].change;
    bytes += bytes_of(change);
    const std::size_t keys = change.puts.size() + change.erases.size();
    const bool is_full = bytes > most_bytes || latest.size() + keys > most_keys;
    if (is_full && keys > 0 && !latest.empty()) break;
    for (const Record& put : change.puts) latest[put.key] = put.value;
    for (const std::string& key : change.erases) latest[key].reset();
  }
  ADHEX_CHECK(!latest.contains(keys::leader));  // Only the recorder writes the claim.
  ++claim_.serial;
  in_flight_ = {{{keys::leader, revision_}}, {to_record(keys::leader, claim_)}};
  for (const auto& [key, value] : latest) {
    value ? in_flight_->puts.push_back({key, *value}) : in_flight_->erases.push_back(key);
  }
  begun_ = host_.now();
  commit();
}

void Recorder::resign() {
  has_resigned_ = true;
  deposed_();
}

void Recorder::commit() {
  ADHEX_CHECK(in_flight_.has_value());
  if (has_resigned_ || !records_.is_keeper() || host_.now() - begun_ > longest_outage) {
    deposed_();
    return;
  }
  records_.commit(*in_flight_, lifetime_.bind([this](Committed committed) {
    switch (committed.status) {
      case Committed::Status::done:
        return succeed(committed.revision);
      case Committed::Status::conflict:
        return check_claim();
      case Committed::Status::unknown:
        return host_.after(retry_pause, lifetime_.bind([this] { commit(); }));
    }
  }));
}

/// After a conflict: either an earlier copy of the transaction took effect, or another leads.
void Recorder::check_claim() {
  records_.load(keys::leader, lifetime_.bind([this](std::optional<std::vector<Record>> found) {
    if (!found) {
      host_.after(retry_pause, lifetime_.bind([this] { commit(); }));
    } else if (!found->empty() && holds(found->front(), claim_)) {
      succeed(found->front().revision);
    } else {
      deposed_();
    }
  }));
}

void Recorder::succeed(std::int64_t revision) {
  if (const Duration took = host_.now() - begun_; took > slow_commit) {
    spdlog::warn("renewing the lead took {:.1f} s, in a write of {} records", seconds(took),
                 in_flight_->puts.size() + in_flight_->erases.size());
  }
  ADHEX_CHECK(in_flight_ && entries_in_flight_ <= entries_.size());
  revision_ = revision;
  if (stands_still()) steady_since_ = host_.now();
  succeeded_ = host_.now();
  for (; entries_in_flight_ > 0; --entries_in_flight_) {
    const Callback confirmed = std::move(entries_.front().confirmed);
    entries_.pop_front();
    if (confirmed) confirmed();
  }
  in_flight_.reset();
  if (!entries_.empty()) begin_soon_.pull();
}

}  // namespace adhex::control
