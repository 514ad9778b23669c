#include "queues/named_inputs.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/planted.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::queues {
namespace {

/// So that the sum of a lone key is no mere copy of it, in which the same bit could flip.
constexpr std::uint64_t mixer = 0x9e3779b97f4a7c15;

}  // namespace

void NamedInputs::Keys::insert(const Hash& key) {
  count_work(300ns);
  buckets_.resize(buckets);
  auto& [keys, sum] = buckets_[key.high % buckets];
  const auto place = std::ranges::lower_bound(keys, key.low);
  if (place != keys.end() && *place == key.low) return;
  keys.insert(place, key.low);
  sum += key.low * mixer;
  if (planted("flip-in-an-inputs-key")) keys.front() ^= 1;
}

bool NamedInputs::Keys::contains(const Hash& key) const {
  if (buckets_.empty()) return false;
  const auto& [keys, sum] = buckets_[key.high % buckets];
  return std::ranges::binary_search(keys, key.low) ||
         std::reduce(keys.begin(), keys.end()) * mixer != sum;
}

NamedInputs::NamedInputs(Host& host, Records& records, control::Recorder& recorder,
                         const JobTable& job_table)
    : host_(host), records_(records), recorder_(recorder), job_table_(job_table), backlog_(host) {}

void NamedInputs::add(const Job& job) {
  if (!named_ && !counting_) return;
  ++unhashed_;
  hash(job, [this] { --unhashed_; });
}

void NamedInputs::hash(const Job& job, Callback then) {
  for (const auto& [name, contents] : job.inputs) {
    backlog_.add([this, owner = job.owner, contents = contents] {
      for (const Hash& content : contents) {
        const Hash key = input_piece(owner, content).content;
        if (named_) named_->insert(key);
        if (counting_) counting_->insert(key);
      }
    });
  }
  backlog_.add(std::move(then));
}

bool NamedInputs::is_unnamed(const Hash& content) {
  if (!job_table_.unread().empty()) return false;
  const std::size_t gone = job_table_.gone();
  if (!counting_ && gone_at_count_ != gone && recounting_.due(host_.now())) {
    gone_at_count_ = gone;
    counting_.emplace();
    last_to_read_ = job_table_.last_id();
    count_live_after(0);
  }
  return named_ && unhashed_ == 0 && !named_->contains(content);
}

/// The live jobs come first, so one that ends before its turn is among the results. Those may not
/// be in the records yet, so it waits for them.
void NamedInputs::count_live_after(JobId last) {
  const auto next = job_table_.live().upper_bound(last);
  if (next == job_table_.live().end() || next->first > last_to_read_)
    return recorder_.then([this] { read_from(0); });
  hash(next->second.job, [this, id = next->first] { count_live_after(id); });
}

/// Ten ids share all but the last digit of their keys.
void NamedInputs::read_from(JobId first) {
  const auto next = job_table_.kept().lower_bound(first);
  if (next == job_table_.kept().end() || next->first > last_to_read_) {
    named_ = std::exchange(counting_, std::nullopt);
    return;
  }
  const JobId page = next->first / 10 * 10;
  std::string prefix = control::keys::of(control::keys::result, page);
  prefix.pop_back();
  control::load_with_parts(
      records_, prefix, lifetime_.bind([this, page](std::optional<std::vector<Record>> found) {
        found ? count(control::group_parts(std::move(*found)), page) : read_later(page, 5s);
      }));
}

void NamedInputs::read_later(JobId first, Duration delay) {
  host_.after(delay, lifetime_.bind([this, first] { read_from(first); }));
}

/// A record that can't be read may name any input, so the count never gets past it.
void NamedInputs::count(std::vector<control::Parted> results, JobId page) {
  if (results.empty()) return read_later(page + 10, 20ms);
  try {
    const auto result =
        control::from_record<control::ResultRecord>(control::join_parts(results.back()));
    results.pop_back();
    hash(result.job, [this, results, page] { count(results, page); });
  } catch (const Failure& failure) {
    spdlog::error("no input will be freed: {}", failure.what());
    read_later(page, 5s);
  }
}

}  // namespace adhex::queues
