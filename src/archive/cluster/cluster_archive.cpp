#include "archive/cluster/cluster_archive.hpp"

#include "protocol/work_meter.hpp"

namespace adhex::archive {
namespace {

constexpr Duration look_period = 250ms;

}  // namespace

ClusterArchive::ClusterArchive(ClusterContext context, std::uint64_t term)
    : context_(std::move(context)), survey_(context_, removals_, term) {
  context_.host.after({}, lifetime_.bind([this] { tick(); }));
}

/// With very many jobs it rests for longer, so that the leader has time for its other work.
void ClusterArchive::tick() {
  const Slice slice;
  survey_.look();
  recaller_.look();
  for (const auto& folder : survey_.kept()) folder->go_on();
  note_doubt();
  if (!survey_.unshared() && !survey_.has_put_off_a_listing()) {
    removals_.forget_if([kept = survey_.kept()](JobId id) {
      return std::ranges::all_of(kept, [id](const auto& one) { return one->shows_removal(id); });
    });
  }
  context_.host.after(std::max(look_period, 20 * slice.work()), lifetime_.bind([this] { tick(); }));
}

bool ClusterArchive::holds_for_all(const std::function<bool(const ClusterFolder&)>& holds) const {
  return !survey_.unshared() &&
         std::ranges::all_of(survey_.kept(), [&](const auto& folder) { return holds(*folder); });
}

void ClusterArchive::note_doubt() {
  doubted_since_ = doubted_since_.value_or(context_.host.now());
  if (!survey_.doubt() && !survey_.has_put_off_a_listing()) doubted_since_.reset();
}

void ClusterArchive::note_removal(const control::JobRecord& record) {
  const JobId id = record.summary.id;
  if (!holds_for_all([id](const ClusterFolder& folder) { return !folder.may_have(id); }))
    removals_.add(record);
}

/// A folder that is another's says most, and one that is gone least.
std::optional<std::string> ClusterArchive::trouble() const {
  std::vector<std::shared_ptr<ClusterFolder>> folders = survey_.kept();
  std::ranges::stable_sort(folders, {}, [](const auto& folder) {
    return std::tuple(!folder->has_later_jobs(), !folder->heads().was_anothers(),
                      folder->heads().is_gone());
  });
  for (const auto& folder : folders) {
    if (auto found = folder->trouble()) return found;
  }
  const std::optional<ArchiveError> doubt = survey_.doubt();
  if (!doubt || survey_.is_beginning()) return std::nullopt;
  return context_.failure(*doubt);
}

std::optional<std::string> ClusterArchive::obstacle() const {
  const queues::JobTable& jobs = context_.job_table;
  const bool is_unused =
      jobs.kept().empty() && jobs.forgotten().recorded().is_all_skipped(jobs.last_id());
  if (!is_unused || holds_for_all(&ClusterFolder::is_ready)) return std::nullopt;
  return "no job is taken yet, since " + trouble().value_or("the archive has not answered");
}

std::optional<std::string> ClusterArchive::obstacle_to_new_job() const {
  if (std::ranges::any_of(survey_.kept(), &ClusterFolder::has_later_jobs))
    return "no job is taken, since " + trouble().value();
  if (survey_.is_beginning()) return "the new leader is still reading the archive";
  return std::nullopt;
}

void ClusterArchive::describe(ClusterStatus& status) {
  note_doubt();
  if (const auto failure = trouble()) status.warnings.push_back(obstacle().value_or(*failure));
  ArchiveStatus& behind = status.archive.emplace(ArchiveStatus{context_.location});
  const auto count = [&behind](const ArchiveStatus& one) {
    behind.jobs_behind = std::max(behind.jobs_behind, one.jobs_behind);
    behind.seconds_behind = std::max(behind.seconds_behind, one.seconds_behind);
  };
  const std::vector<std::shared_ptr<ClusterFolder>> folders = survey_.kept();
  for (const auto& folder : folders) count(folder->describe(status.warnings));
  if (doubted_since_) {
    count_work(context_.job_table.kept().size() * 200ns);
    const std::uint64_t all = std::ranges::count_if(
        context_.job_table.kept(), [](const auto& job) { return !job.second.archive; });
    if (all > 0) count({{}, all, seconds(context_.host.now() - *doubted_since_)});
  }
  // Of several folders, every node fails to reach some.
  const auto lapse = folders.size() == 1 ? folders[0]->context().couriers.trouble() : std::nullopt;
  for (const auto& warning :
       {recaller_.trouble(0), lapse ? lapse : survey_.blind_node(), survey_.difference()}) {
    if (warning) status.warnings.push_back(*warning);
  }
  for (JobStatus& job : status.jobs) describe(job);
}

std::string ClusterArchive::has(JobId id) const {
  if (survey_.doubt() || survey_.has_put_off_a_listing()) return "";
  std::vector<Holding> holdings;
  for (const auto& folder : survey_.kept()) holdings.push_back(folder->has(id));
  return std::ranges::min(holdings).text;
}

void ClusterArchive::describe(JobStatus& status) const {
  if (status.archive) return;  // The job has one of its own.
  ArchiveNews& news = status.archive.emplace(ArchiveNews{.has = has(status.summary.id)});
  for (const auto& warning : {trouble(), recaller_.trouble(status.summary.id)}) {
    if (warning) news.warnings.push_back(*warning);
  }
}

}  // namespace adhex::archive
