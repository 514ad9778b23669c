#include "queues/result_reader.hpp"

#include <utility>

#include "protocol/limits.hpp"

namespace adhex::queues {
namespace {

constexpr int most_loads = 3;
constexpr std::size_t most_kept_bytes = 16 * limits::mebibyte;

}  // namespace

/// It first waits for the recorder, which may not have written the result yet.
void ResultReader::load(JobId id, Done done) {
  if (const auto kept = kept_.find(id); kept != kept_.end())
    return backlog_.add([done = std::move(done), loaded = kept->second] { done(loaded); });
  std::vector<Done>& waiting = waiting_[id];
  waiting.push_back(std::move(done));
  if (waiting.size() > 1) return;
  recorder_.then(lifetime_.bind([this, id] {
    to_load_.push_back(id);
    load_next();
  }));
}

void ResultReader::load_next() {
  if (loading_ == most_loads || to_load_.empty()) return;
  ++loading_;
  const JobId id = to_load_.front();
  to_load_.pop_front();
  control::load_with_parts(records_, control::keys::of(control::keys::result, id),
                           lifetime_.bind([this, id](std::optional<std::vector<Record>> found) {
                             backlog_.add([this, id, found = std::move(found)] {
                               conclude(id, found.value_or(std::vector<Record>{}));
                             });
                           }));
}

void ResultReader::conclude(JobId id, std::vector<Record> found) {
  Loaded loaded;
  try {
    for (const control::Parted& parted : control::group_parts(std::move(found))) {
      const Record record = control::join_parts(parted);
      loaded.result = std::make_shared<const control::ResultRecord>(
          control::from_record<control::ResultRecord>(record));
      keep(id, loaded, record.value.size());
    }
  } catch (const Failure& failure) {
    loaded.unreadable = failure.what();
  }
  auto waiting = waiting_.extract(id);
  for (Done& done : waiting.mapped())
    backlog_.add([done = std::move(done), loaded] { done(loaded); });
  --loading_;
  load_next();
}

void ResultReader::keep(JobId id, const Loaded& loaded, std::size_t bytes) {
  kept_[id] = loaded;
  kept_sizes_.emplace_back(id, bytes);
  for (kept_bytes_ += bytes; kept_bytes_ > most_kept_bytes; kept_sizes_.pop_front()) {
    kept_.erase(kept_sizes_.front().first);
    kept_bytes_ -= kept_sizes_.front().second;
  }
}

}  // namespace adhex::queues
