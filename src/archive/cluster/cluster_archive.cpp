#include "archive/cluster/cluster_archive.hpp"

#include <spdlog/spdlog.h>

#include "protocol/work_meter.hpp"

namespace adhex::archive {
namespace {

constexpr Duration look_period = 250ms;
constexpr Duration least_between_heads = 2s;
/// So that an archive which fails is noticed even while no job needs it.
constexpr Duration most_between_heads = 30s;
constexpr Duration between_listings = 1h;
constexpr Duration longest_wait_for_first_look = 3s;
constexpr std::size_t most_addresses = 64;

}  // namespace

ClusterArchive::ClusterArchive(ClusterContext context, std::uint64_t term)
    : context_(std::move(context)),
      heads_(context_, term),
      awaited_until_(context_.host.now() + longest_wait_for_first_look) {
  context_.host.after({}, lifetime_.bind([this] { tick(); }));
}

/// With very many jobs it rests for longer, so that the leader has time for its other work.
void ClusterArchive::tick() {
  const Slice slice;
  const Duration now = context_.host.now();
  recaller_.look();
  copier_.look(has_begun_ && heads_.owner() == Heads::Owner::this_leader);
  if (context_.couriers.hang()) latest_round_ = now;
  if (!is_in_round_ && now >= earliest_round_ && (now >= latest_round_ || gist() != gist_))
    begin_round();
  context_.host.after(std::max(look_period, 20 * slice.work()), lifetime_.bind([this] { tick(); }));
}

void ClusterArchive::begin_round() {
  is_in_round_ = true;
  gist_ = gist();
  std::vector<std::string> removed = note_removed();
  latest_round_ = context_.host.now() + (removed.empty() ? most_between_heads : Duration());
  std::erase_if(removed, [this](const auto& name) { return copier_.is_busy_with(job_in(name)); });
  const auto looked = [this, head = make_head(),
                       removed](const std::optional<ArchiveError>& error) {
    if (error) return end_round(error);
    heads_.owner() == Heads::Owner::this_leader ? take_in(head, removed) : stand_back();
  };
  context_.recorder.then(lifetime_.bind([this, looked] { heads_.look(looked); }));
}

void ClusterArchive::take_in(const Head& head, const std::vector<std::string>& removed) {
  if (std::optional<Head> found = heads_.take_found()) {
    found_ = std::move(found);
    has_begun_ = false;
  }
  if (!heads_.is_shared()) return write_first(head);
  // So that their warning ends soon after the operator has moved them.
  if (!sweeper_.strangers().empty())
    next_listing_ = std::min(next_listing_, context_.host.now() + most_between_heads);
  if (has_begun_ && context_.host.now() < next_listing_) {
    sweeper_.free(removed);  // Even if the head finds no room.
    return heads_.write(head, [this, head](const std::optional<ArchiveError>& error) {
      if (!error && heads_.is_established()) sweeper_.forget_removals_in(head);
      end_round(error);
    });
  }
  list_then([this] {
    if (const std::optional<Head> found = std::exchange(found_, std::nullopt)) begin_from(*found);
    begin_round();
  });
}

/// The jobs' folders are out of reach until a second machine has seen a head. So this one can't
/// tell which of them were removed.
void ClusterArchive::write_first(Head head) {
  head.last_id = 0;
  head.complete = {};
  head.ends = {};
  copier_.begin([](JobId /*id*/) { return false; });
  heads_.write(head, [this](const std::optional<ArchiveError>& error) {
    error || !heads_.is_shared() ? end_round(error) : begin_round();
  });
}

/// The head's word counts only for the very ends that these records have, and not across a setback:
/// the records in between may have written to any folder, and no head.
void ClusterArchive::begin_from(const Head& found) {
  const queues::JobTable& jobs = context_.job_table;
  const bool is_set_back = found.forgotten.ranges != jobs.forgotten().recorded().ranges;
  sweeper_.begin_from(found);
  EndSums ends;
  for (const auto& [id, record] : jobs.kept()) {
    if (found.complete.contains(id)) ends.add(record);
  }
  const auto is_complete = [&](JobId id) {
    return !is_set_back && found.complete.contains(id) && ends.agree_on(id, found.ends) &&
           sweeper_.has_folder(id);
  };
  copier_.begin(is_complete, found.complete);
  has_begun_ = true;
}

void ClusterArchive::disown_copies() {
  if (std::exchange(has_begun_, false)) copier_.begin([](JobId /*id*/) { return false; });
}

/// The archive's owner may free anything in it, so it counts as having none of our jobs. Its
/// folders still tell which ids are taken.
void ClusterArchive::stand_back() {
  disown_copies();
  if (context_.host.now() < next_listing_) return end_round({});
  list_then([this] { end_round({}); });
}

void ClusterArchive::list_then(Callback listed) {
  sweeper_.list([this, listed = std::move(listed)](const std::optional<ArchiveError>& error) {
    if (error) return end_round(error);
    awaited_until_ = {};
    is_next_id_safe_ = true;
    next_listing_ = context_.host.now() + between_listings;
    listed();
  });
}

void ClusterArchive::end_round(const std::optional<ArchiveError>& error) {
  if (error && !error_) spdlog::warn("the archive fails: {}", error->reason);
  error_ = error;
  if (error && !heads_.has_read()) disown_copies();
  const auto hang = context_.couriers.hang();
  is_unreadable_since_ = is_unreadable_since_.value_or(hang ? hang->noticed : context_.host.now());
  if (heads_.owner() != Heads::Owner::unknown) is_unreadable_since_.reset();
  awaited_until_ = {};
  is_in_round_ = false;
  earliest_round_ =
      context_.host.now() + least_between_heads + std::ssize(context_.job_table.kept()) * 100us;
  if (error || !heads_.is_established()) latest_round_ = earliest_round_;
}

/// The leader's is first, since it is the surest to be up.
std::vector<std::string> ClusterArchive::addresses() const {
  std::vector<std::string> found;
  for (const auto& [name, node] : context_.members.nodes()) {
    if (name == context_.host.name()) {
      found.insert(found.begin(), node.record.offer.address);
    } else if (node.answers() && found.size() < most_addresses) {
      found.push_back(node.record.offer.address);
    }
  }
  return found;
}

Hash ClusterArchive::gist() const {
  const queues::JobTable& jobs = context_.job_table;
  return checksum(fmt::format("{} {} {} {} {}", jobs.last_id(), jobs.gone(),
                              jobs.forgotten().recorded().removed.size(), copier_.complete().size(),
                              fmt::join(addresses(), " ")));
}

Head ClusterArchive::make_head() const {
  const queues::JobTable& jobs = context_.job_table;
  Head head{.life = context_.publisher.life(),
            .last_id = jobs.last_id(),
            .forgotten = jobs.forgotten().recorded(),
            .addresses = addresses(),
            .strangers = sweeper_.strangers()};
  count_work(jobs.kept().size() * 200ns);
  for (const auto& [id, record] : jobs.kept()) {
    head.kept.append(id);
    if (!copier_.complete().contains(id)) continue;
    head.complete.append(id);
    head.ends.add(record);
  }
  return head;
}

std::vector<std::string> ClusterArchive::note_removed() {
  std::vector<std::string> removed = sweeper_.folders_of_removed();
  gone_ = context_.job_table.gone();
  has_removed_since_ = has_removed_since_.value_or(context_.host.now());
  if (removed.empty()) has_removed_since_.reset();
  return removed;
}

/// A job's folder may be later than the last head.
bool ClusterArchive::has_later_jobs() const {
  return heads_.owner() == Heads::Owner::later_jobs ||
         sweeper_.has_folder(context_.job_table.last_id() + 1);
}

std::optional<std::string> ClusterArchive::trouble() const {
  const std::string& location = context_.location;
  if (heads_.owner() == Heads::Owner::other_life) {
    return fmt::format(
        "the archive {} has the jobs of an earlier cluster, or of another. To bring them here, run "
        "`adhex records restore --archive` on a keeper. Otherwise give this cluster an empty one",
        location);
  }
  if (has_later_jobs()) {
    return fmt::format(
        "the archive {} has later jobs than this cluster, whose disks may be old copies. To bring "
        "them back, run `adhex records restore --archive` on a keeper. Otherwise give this cluster "
        "an empty one",
        location);
  }
  if (heads_.owner() == Heads::Owner::later_records) {
    return fmt::format(
        "the archive {} has later records than this cluster, which leaves it alone. Another may "
        "have been restored from it. If none uses it now, remove its files {}/*.head",
        location, cluster_key);
  }
  const auto hang = context_.couriers.hang();
  if (!error_ && !hang) return std::nullopt;
  return fmt::format("the archive {} fails: {}", location, (error_ ? *error_ : hang->error).reason);
}

std::optional<std::string> ClusterArchive::obstacle() const {
  const queues::JobTable& jobs = context_.job_table;
  const bool is_unused =
      jobs.kept().empty() && jobs.forgotten().recorded().is_all_skipped(jobs.last_id());
  if (!is_unused || (heads_.is_established() && has_begun_)) return std::nullopt;
  return "no job is taken yet, since " + trouble().value_or("the archive has not answered");
}

bool ClusterArchive::awaits_first_look() const {
  return heads_.owner() == Heads::Owner::unknown && context_.host.now() < awaited_until_ &&
         obstacle().has_value();
}

std::optional<std::string> ClusterArchive::obstacle_to_new_job() const {
  if (has_later_jobs()) return "no job is taken, since " + trouble().value();
  if (context_.host.now() < awaited_until_) return "the new leader is still reading the archive";
  return std::nullopt;
}

void ClusterArchive::make_next_id_safe() {
  if (std::exchange(is_next_id_safe_, true)) return;
  context_.job_table.skip_ids();
  spdlog::warn("the archive has not been read, so the ids up to {} are skipped",
               context_.job_table.last_id());
}

void ClusterArchive::describe(ClusterStatus& status) {
  copier_.look(false);
  ArchiveStatus& behind = status.archive.emplace(ArchiveStatus{context_.location});
  if (has_removed_since_ || gone_ != context_.job_table.gone()) {
    const Duration now = context_.host.now();
    behind.jobs_behind = note_removed().size();
    behind.seconds_behind = std::max(0.0, seconds(now - has_removed_since_.value_or(now)));
  }
  const auto hang = is_unreadable_since_ ? std::nullopt : context_.couriers.hang();
  const auto lag = copier_.describe(behind, hang ? hang->noticed : is_unreadable_since_);
  if (const auto failure = trouble()) {
    status.warnings.push_back(obstacle().value_or(*failure));
  } else if (lag) {
    status.warnings.push_back("the archive can't be written, and jobs go on without it: " + *lag);
  } else if (const auto& error = sweeper_.error()) {
    status.warnings.push_back("the archive keeps what it should free: " + error->reason);
  }
  if (const auto& strangers = sweeper_.strangers(); !strangers.empty()) {
    status.warnings.push_back(fmt::format(
        "the archive has {} jobs whose ids were given again, such as {}. They are neither restored "
        "nor freed; move their folders away, or delete them",
        strangers.size(), context_.key_of(*strangers.begin())));
  }
  if (const auto failure = recaller_.trouble(0)) status.warnings.push_back(*failure);
  if (const auto failure = context_.couriers.trouble()) status.warnings.push_back(*failure);
  for (JobStatus& job : status.jobs) describe(job);
}

void ClusterArchive::describe(JobStatus& status) const {
  if (status.archive) return;  // The job has one of its own.
  ArchiveNews& news = status.archive.emplace(ArchiveNews{.has = copier_.has(status.summary.id)});
  for (const auto& warning : {trouble(), recaller_.trouble(status.summary.id)}) {
    if (warning) news.warnings.push_back(*warning);
  }
}

}  // namespace adhex::archive
