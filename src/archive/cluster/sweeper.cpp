#include "archive/cluster/sweeper.hpp"

#include "protocol/work_meter.hpp"

namespace adhex::archive {

Sweeper::Sweeper(const FolderContext& context)
    : context_(context),
      all_(context.open(jobs_key(context.publisher.life().id))),
      last_unlisted_(context.job_table.last_id()) {}

void Sweeper::list(Archive::Done done) {
  const auto listed = [this, before = folders_, done = std::move(done)](
                          const std::vector<std::string>& names, const auto& error) {
    if (error) return done(error);
    count_work(names.size() * 1us);
    for (const auto& folder : before) folders_.erase(folder);
    const std::set<std::string> strangers = std::exchange(strangers_, {});
    last_unlisted_ = 0;
    for (const std::string& name : names) {
      const JobId id = job_in(name);
      if (id == 0) continue;
      const control::JobRecord* record = context_.find_record(id);
      const bool is_stranger =
          record != nullptr ? folder_of(*record) != name : strangers.contains(name);
      is_stranger ? void(strangers_.insert(name)) : add(name);
      if (record == nullptr) context_.job_table.forgotten().notice(id);
    }
    done({});
  };
  all_->list(listed);
}

void Sweeper::begin_from(const Head& found, const Removals& removals) {
  for (const std::string& name : found.strangers) {
    const JobId id = job_in(name);
    if (context_.find_record(id) == nullptr && folders_.erase({id, name}) > 0)
      strangers_.insert(name);
  }
  queues::Forgotten& forgotten = context_.job_table.forgotten();
  std::set<JobId> unexplained;
  for (const std::string& name : folders_of_removed()) {
    const JobId id = job_in(name);
    if (!removals.has(name) && !found.has_removed(id) && !forgotten.was_removed(id))
      unexplained.insert(id);
  }
  forgotten.name(unexplained);
}

bool Sweeper::has_folder(JobId id) const {
  const auto first = folders_.lower_bound({id, ""});
  return first != folders_.end() && first->first == id;
}

std::vector<std::string> Sweeper::folders_of_removed() const {
  const queues::JobTable& jobs = context_.job_table;
  count_work(folders_.size() * 100ns);
  std::vector<std::string> names;
  for (const auto& [id, name] : folders_) {
    if (id <= jobs.last_id() && !jobs.kept().contains(id) && !jobs.forgotten().contains(id))
      names.push_back(name);
  }
  return names;
}

void Sweeper::free(std::vector<std::string> folders) {
  if (!doomed_.empty()) return;
  if (folders.empty()) error_.reset();
  doomed_ = std::move(folders);
  free_next();
}

/// The inputs go first, or a restore could find them alone and run the job again.
void Sweeper::free_next() {
  if (doomed_.empty()) return;
  const auto ended = [this](const std::optional<ArchiveError>& error) {
    context_.host.after({}, lifetime_.bind([this, error] {
      error_ = error;
      if (error) return doomed_.clear();
      folders_.erase({job_in(doomed_.back()), doomed_.back()});
      doomed_.pop_back();
      free_next();
    }));
  };
  freed_ = context_.open(context_.key_of(doomed_.back()));
  freed_->list([this, ended](std::vector<std::string> names, const auto& error) {
    if (error) return ended(error);
    std::erase_if(names, [](const std::string& name) { return !ObjectName::parse(name); });
    std::ranges::sort(names);
    freed_->remove(std::move(names), ended);
  });
}

}  // namespace adhex::archive
