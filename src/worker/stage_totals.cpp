#include "worker/stage_totals.hpp"

#include <future>

#include "base/planted.hpp"

namespace adhex::worker {
namespace {

constexpr double seconds_per_summed_byte = 2e-8;
constexpr std::size_t most_bytes_summed_at_once = 128 << 10;

}  // namespace

StageTotals::StageTotals(Host& host, JobId job, Callback settled)
    : host_(host), job_(job), settled_(std::move(settled)) {}

void StageTotals::add(sweep::PackedTotals part) {
  ADHEX_CHECK(!is_rounded_);
  const std::size_t bytes = part.bytes_of_sums();
  enqueue({[part = std::move(part)](sweep::PackedTotals& sum) { sum.add(part); }, bytes});
}

void StageTotals::round_shares() {
  if (std::exchange(is_rounded_, true)) return;
  enqueue({[](sweep::PackedTotals& sum) {
    sum.share_totals = Bytes::adopt(std::exchange(sum.shares, {}).values());
  }});
}

const sweep::PackedTotals& StageTotals::sum() const {
  ADHEX_CHECK(is_settled());
  return sum_->totals;
}

bool StageTotals::is_sound() const { return fingerprint(sum()) == sum_->seal; }

void StageTotals::Sum::change(const std::function<void(sweep::PackedTotals&)>& make) {
  seal ^= fingerprint(totals);
  make(totals);
  seal ^= fingerprint(totals);
  plant_flip_at("flip-in-a-nodes-totals", &totals.digest);
}

void StageTotals::enqueue(Change change) {
  changes_.push_back(std::move(change));
  if (changes_.size() == 1) work_off();
}

void StageTotals::work_off() {
  const auto bytes = [this] { return changes_.front().bytes + sum_->totals.bytes_of_sums(); };
  for (; !is_settled() && bytes() <= most_bytes_summed_at_once; changes_.pop_front())
    sum_->change(changes_.front().make);
  if (is_settled()) return;
  const auto task = std::make_shared<std::packaged_task<void()>>(
      [sum = sum_, make = std::move(changes_.front().make)] { sum->change(make); });
  const auto done = [this, task](Duration /*spent*/) {
    task->get_future().get();
    changes_.pop_front();
    work_off();
    if (is_settled()) settled_();
  };
  host_.compute({.work = [task] { (*task)(); },
                 .done = lifetime_.bind(done),
                 .group = job_,
                 .rank = std::numeric_limits<std::int64_t>::min(),
                 .cost = seconds_per_summed_byte * static_cast<double>(bytes())});
}

}  // namespace adhex::worker
