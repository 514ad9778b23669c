#include "membership/election.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace adhex::membership {
namespace {

using namespace std::chrono_literals;

constexpr Duration short_term = 30s;
constexpr Duration long_term = 1min;
constexpr Duration longest_grown_lease = 30s;
constexpr Duration giving_way = 10min;

}  // namespace

Election::Election(Host& host, Records& records, Site site, Duration lease, Events events)
    : host_(host),
      records_(records),
      site_(std::move(site)),
      lease_(lease),
      events_(std::move(events)) {
  stand({});
}

void Election::stand(Duration delay) {
  host_.after(delay, lifetime_.bind([this] { look(); }));
}

void Election::give_way() { gave_way_ = host_.now(); }

void Election::look() {
  if (!records_.is_keeper()) {
    // A cluster that is starting should not wait long for its first leader.
    stand(seen_revision_ == 0 ? lease_ / 15 : lease_ / 3);
    return;
  }
  const bool tests_records = is_late_but_heard();
  const auto seen = [this, tests_records,
                     asked = host_.now()](std::optional<std::vector<Record>> found) {
    if (tests_records) excused_ += host_.now() - asked + (found ? Duration{} : lease_ / 15);
    try {
      found ? consider(*found) : stand(lease_ / 15);
    } catch (const Failure& failure) {
      spdlog::error("{}", failure.what());
      events_.unreadable(failure.what());
      stand(10 * lease_);
    }
  };
  tests_records ? records_.load(control::keys::leader, lifetime_.bind(seen))
                : records_.peek(control::keys::leader, lifetime_.bind(seen));
}

/// Then it may be the records that stand still. A peek would not show that.
bool Election::is_late_but_heard() const {
  if (!term_ || term_->holder == host_.name() || host_.now() - seen_since_ < lease_ / 2)
    return false;
  const std::optional<Duration> heard = host_.last_heard(term_->holder);
  return heard && host_.now() - *heard < lease_ / 3;
}

void Election::consider(const std::vector<Record>& found) {
  if (found.empty()) {
    claim(0, {});
    return;
  }
  const Record& record = found.front();
  const control::LeaderId holder = control::from_record<control::Claim>(record).leader;
  if (std::exchange(seen_revision_, record.revision) != record.revision) {
    seen_since_ = host_.now();
    excused_ = {};
  }
  note_term(holder.name, holder.term != 0 ? holder.term : record.revision);
  const Duration left = end_of_lease(holder.name) - host_.now();
  if (holder.name == host_.name() || left <= Duration{}) {
    claim(record.revision, holder.name);
    return;
  }
  events_.saw(holder);
  stand(std::min(left, lease_ / 6));
}

/// Only the claim's first write has no term in it, and the term is that write's revision.
void Election::note_term(const NodeName& holder, std::uint64_t term) {
  if (term_ && seen_since_ - term_->began >= long_term) short_terms_ = 0;
  if (term_ && term_->number == term) return;
  if (term_ && host_.now() - term_->began < short_term + lease()) {
    const NodeName& last = term_->holder;
    if (last == host_.name() || host_.absence(last) == Absence::paused) ++short_terms_;
  }
  term_ = {holder, term, host_.now()};
}

/// Two short terms may be chance. Each further one doubles it.
Duration Election::lease() const {
  const Duration usual = std::clamp(events_.silence(), lease_, 3 * lease_);
  const Duration grown = usual * (1 << std::clamp(short_terms_ - 2, 0, 10));
  return std::max(usual, std::min(grown, longest_grown_lease));
}

/// A leader that is silent as well gets half the time. Taking over in vain costs little, since jobs
/// go on, but nothing starts while there is no leader.
Duration Election::end_of_lease(const NodeName& holder) const {
  if (gave_way_ && host_.now() - *gave_way_ < giving_way)
    return seen_since_ + excused_ + 2 * lease();
  if (is_dead(holder)) return seen_since_;  // The present could be later than the caller's.
  const Duration full = seen_since_ + excused_ + lease();
  const std::optional<Duration> heard = host_.last_heard(holder);
  return heard ? std::min(full, std::max(seen_since_, *heard) + lease() / 2) : full;
}

/// A firewall can refuse connections too. So a node that has claimed again since this one replaced
/// it, and still has not been heard, is alive. Otherwise the two would depose each other for ever.
bool Election::is_dead(const NodeName& holder) const {
  if (host_.absence(holder) != Absence::dead) return false;
  const auto replaced = replaced_.find(holder);
  return replaced == replaced_.end() || host_.last_heard(holder) > replaced->second;
}

/// If the outcome is unknown, the next look finds this node's name, and claims again.
void Election::claim(std::int64_t revision, const NodeName& previous) {
  control::LeaderId self{0, host_.name(), site_.address, records_.line(), site_.machine};
  Transaction transaction{{{control::keys::leader, revision}},
                          {control::to_record(control::keys::leader, control::Claim{self})}};
  records_.commit(std::move(transaction), lifetime_.bind([=, this](Committed committed) mutable {
    if (committed.status != Committed::Status::done) {
      stand(lease_ / 15);
      return;
    }
    if (const auto heard = host_.last_heard(previous); heard && previous != host_.name()) {
      spdlog::info(
          "{} takes the lead from {}, which last renewed it {:.1f} s ago, and was heard {:.1f} s "
          "ago",
          host_.name(), previous, seconds(host_.now() - seen_since_),
          seconds(host_.now() - *heard));
    }
    replaced_[previous] = host_.now();
    self.term = static_cast<std::uint64_t>(committed.revision);
    note_term(self.name, self.term);
    events_.won(self, previous);
  }));
}

}  // namespace adhex::membership
