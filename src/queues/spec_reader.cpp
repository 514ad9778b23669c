#include "queues/spec_reader.hpp"

#include <algorithm>
#include <utility>

#include "protocol/limits.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::queues {
namespace {

/// etcd gives a page of this size in about 0.15 s.
constexpr std::uint64_t spec_page_bytes = 2 * limits::mebibyte;

}  // namespace

SpecReader::SpecReader(Host& host, Records& records, JobTable& job_table, Listeners listeners)
    : host_(host),
      records_(records),
      job_table_(job_table),
      listeners_(std::move(listeners)),
      backlog_(host) {}

/// Short queues are read whole before the leader serves.
void SpecReader::start() {
  std::uint64_t bytes = 0;
  for (const JobId id : job_table_.unread()) {
    const placement::LiveJob& live = job_table_.live().at(id);
    if (live.run.epoch > 0 || live.progress) begun_.insert(id);
    bytes += job_table_.kept().at(id).bytes;
  }
  count_walk(job_table_.live(), 2);
  if (bytes <= spec_page_bytes) begun_ = job_table_.unread();
  step([this] { read_next(); });
}

bool SpecReader::awaits(JobId id) {
  if (!job_table_.unread().contains(id)) return false;
  std::erase(awaited_, id);
  awaited_.push_front(id);
  return true;
}

bool SpecReader::awaits_any_of(const std::string& queue, JobId up_to) {
  if (job_table_.unread().empty() || !job_table_.queues().contains(queue)) return false;
  const std::set<JobId>& unread = job_table_.queues().at(queue).unread;
  if (unread.empty() || *unread.begin() > up_to) return false;
  constexpr std::size_t most_awaited = 100;
  if (awaited_.size() < most_awaited && std::ranges::count(awaited_, *unread.begin()) == 0)
    awaited_.push_back(*unread.begin());
  return true;
}

/// Ten times as many ids share a prefix that is one digit shorter. Before the leader serves, a page
/// has all the begun jobs that it can, and little else.
SpecReader::Page SpecReader::page_around(JobId id) const {
  const std::uint64_t most_bytes = begun_.empty() ? spec_page_bytes : spec_page_bytes / 8;
  const placement::LiveJobs& live = job_table_.live();
  Page page{id, id + 1, control::keys::of(control::keys::spec, id)};
  // The first digit stays, since it tells counted ids from the longer ones of the clock.
  const std::size_t shortest = std::string_view(control::keys::spec).size() + 1;
  for (JobId width = 10;
       (page.first > 0 || page.end <= job_table_.last_id()) && page.prefix.size() > shortest;
       width *= 10) {
    const JobId first = id / width * width;
    std::uint64_t bytes = 0;
    for (auto job = live.lower_bound(first); job != live.end() && job->first < first + width;
         ++job) {
      count_work(200ns);
      if (!begun_.contains(job->first)) bytes += job_table_.kept().at(job->first).bytes;
      if (bytes > most_bytes) return page;
    }
    page = {first, first + width, page.prefix.substr(0, page.prefix.size() - 1)};
  }
  return page;
}

std::optional<JobId> SpecReader::next_to_read() {
  const std::set<JobId>& unread = job_table_.unread();
  std::erase_if(awaited_, [&](JobId id) { return !unread.contains(id); });
  if (!begun_.empty()) return *begun_.begin();
  if (!awaited_.empty()) return awaited_.front();
  return unread.empty() ? std::nullopt : std::optional(*unread.begin());
}

void SpecReader::read_next() {
  if (begun_.empty() && listeners_.can_serve) return std::exchange(listeners_.can_serve, {})();
  const std::optional<JobId> id = next_to_read();
  if (!id) return;
  const Page page = page_around(*id);
  auto loaded = [this, page](std::optional<std::vector<Record>> found) {
    if (found) return take(page, std::move(*found));
    host_.after(50ms, lifetime_.bind([this] { read_next(); }));
  };
  control::load_with_parts(records_, page.prefix, lifetime_.bind(std::move(loaded)));
}

/// Of a job that has been read, the page may have any state, or only some parts.
void SpecReader::take(const Page& page, std::vector<Record> records) {
  for (control::Parted& parted : control::group_parts(std::move(records))) {
    const JobId id = control::keys::id_in(parted.front().key);
    if (!job_table_.unread().contains(id)) continue;
    step([this, id, parted = std::move(parted)] {
      job_table_.load_spec(control::join_parts(parted));
      begun_.erase(id);
      listeners_.has_read(id);
    });
  }
  step([this, page] {
    const auto left = job_table_.unread().lower_bound(page.first);
    if (left != job_table_.unread().end() && *left < page.end)
      fail("the record '{}' is missing", control::keys::of(control::keys::spec, *left));
    read_next();
  });
}

void SpecReader::step(Callback work) {
  backlog_.add([this, work = std::move(work)] {
    try {
      work();
    } catch (const Failure& failure) {
      backlog_.clear();
      listeners_.failed(failure.what());
    }
  });
}

}  // namespace adhex::queues
