#include "queues/named_inputs.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace adhex::queues {
namespace {

void add_inputs(const Job& job, std::set<Hash>& contents) {
  for (const auto& [key, content] : input_keys(job)) contents.insert(key);
}

}  // namespace

NamedInputs::NamedInputs(Host& host, Records& records, control::Recorder& recorder,
                         const JobTable& job_table)
    : host_(host), records_(records), recorder_(recorder), job_table_(job_table) {}

void NamedInputs::add(const Job& job) {
  if (named_) add_inputs(job, *named_);
  if (counting_) add_inputs(job, *counting_);
}

bool NamedInputs::is_unnamed(const Hash& content) {
  const std::size_t gone = job_table_.gone();
  if (!counting_ && gone_at_count_ != gone && recounting_.due(host_.now())) {
    gone_at_count_ = gone;
    begin();
  }
  return named_ && !named_->contains(content);
}

/// The results of jobs that have just ended may not be in the records yet, so it waits for them.
void NamedInputs::begin() {
  counting_.emplace();
  for (const auto& [id, live] : job_table_.live()) add_inputs(live.job, *counting_);
  last_to_read_ = job_table_.last_id();
  recorder_.then([this] { read_from(0); });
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
  records_.load(prefix, lifetime_.bind([this, page](std::optional<std::vector<Record>> found) {
    const JobId next = found && count(*found) ? page + 10 : page;
    host_.after(next == page ? 5s : 20ms, lifetime_.bind([this, next] { read_from(next); }));
  }));
}

/// A record that can't be read may name any input, so the count never gets past it.
bool NamedInputs::count(const std::vector<Record>& results) {
  try {
    for (const Record& result : results)
      add_inputs(control::from_record<control::ResultRecord>(result).job, *counting_);
    return true;
  } catch (const Failure& failure) {
    spdlog::error("no input will be freed: {}", failure.what());
    return false;
  }
}

}  // namespace adhex::queues
