#include "archive/archiver.hpp"

namespace adhex::archive {
namespace {

constexpr Duration tick_period = 250ms;
constexpr std::size_t longest_location = 2048;

}  // namespace

/// The nodes write to the folder with their own rights, and take what they read there for true.
void Archiver::check(const User& user, const jobs::Tie& tie) {
  if (!tie.archive) return;
  if (!user.is_operator) {
    bad_input(
        "only the cluster's operator can give a job an archive, since the nodes read and write it "
        "with their own rights");
  }
  const std::string& location = tie.archive->location;
  if (!(location.starts_with('/') || is_bucket(location)) || location.size() > longest_location)
    bad_input("an archive is an absolute path or a bucket, of at most {} bytes", longest_location);
  if (tie.pauses || tie.resumes != 0) bad_input("a job that pauses can't have an archive");
}

void Archiver::adopt(JobId id) {
  if (!around_.job_table.kept().at(id).archive) return;
  if (jobs_.empty()) tick_later();
  jobs_.try_emplace(id, around_, dispatch_, id);
}

/// A failed check may have the job refused at once, and its archived steps must not outlast that.
void Archiver::before_report(const control::Report& report) {
  const auto* trouble = std::get_if<Trouble>(&report.call);
  const auto job = jobs_.find(report.job);
  if (job != jobs_.end() && trouble != nullptr && trouble->is_failed_check())
    job->second.distrust_steps(report.epoch);
}

void Archiver::after_report(JobId id) {
  if (const auto job = jobs_.find(id); job != jobs_.end()) job->second.look();
}

ArchivedJob& Archiver::job(JobId id) {
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) bad_input("job {} has no archive", id);
  return found->second;
}

/// Only here are the jobs that have ended forgotten, so that none is destroyed in its own callback.
void Archiver::tick_later() {
  around_.host.after(tick_period, lifetime_.bind([this] {
    for (auto& [id, job] : jobs_) job.look();
    std::erase_if(
        jobs_, [this](const auto& job) { return !around_.job_table.live().contains(job.first); });
    if (!jobs_.empty()) tick_later();
  }));
}

}  // namespace adhex::archive
