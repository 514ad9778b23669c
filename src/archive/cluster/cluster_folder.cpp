#include "archive/cluster/cluster_folder.hpp"

#include <spdlog/spdlog.h>

#include "protocol/work_meter.hpp"

namespace adhex::archive {
namespace {

constexpr Duration least_between_heads = 2s;
/// So that an archive which fails is noticed even while no job needs it.
constexpr Duration most_between_heads = 30s;
constexpr Duration between_listings = 1h;
constexpr std::size_t most_addresses = 64;

}  // namespace

ClusterFolder::ClusterFolder(const ClusterContext& context, const Removals& removals,
                             HeadName& last_head, const std::optional<HeadName>& landmark,
                             std::function<void(const ClusterFolder&)> looked)
    : couriers_(context.host, context.members, context.dispatch),
      context_{context, couriers_},
      removals_(removals),
      heads_(context_, last_head, landmark, [this, looked = std::move(looked)] { looked(*this); }) {
}

void ClusterFolder::go_on() {
  const Duration now = context_.host.now();
  copier_.look(has_begun_ && heads_.owner() == Heads::Owner::this_leader);
  if (couriers_.hang()) latest_round_ = now;
  if (!is_in_round_ && now >= earliest_round_ && (now >= latest_round_ || gist() != gist_))
    begin_round();
}

void ClusterFolder::begin_round() {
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

void ClusterFolder::take_in(const Head& head, const std::vector<std::string>& removed) {
  if (std::optional<Head> found = heads_.take_found()) {
    found_ = std::move(found);
    has_begun_ = false;
  }
  if (!couriers_.landmark()) return write_first(head);
  // So that their warning ends soon after the operator has moved them.
  if (!sweeper_.strangers().empty())
    next_listing_ = std::min(next_listing_, context_.host.now() + most_between_heads);
  if (has_begun_ && context_.host.now() < next_listing_) {
    sweeper_.free(removed);  // Even if the head finds no room.
    return heads_.write(head, [this, head](const std::optional<ArchiveError>& error) {
      if (!error && heads_.is_established()) written_ = head;
      end_round(error);
    });
  }
  list_then([this] {
    if (const std::optional<Head> found = std::exchange(found_, std::nullopt)) begin_from(*found);
    begin_round();
  });
}

/// The jobs' folders are out of reach until there is a head. So this one can't
/// tell which of them were removed.
void ClusterFolder::write_first(Head head) {
  head.last_id = 0;
  head.complete = {};
  head.ends = {};
  copier_.begin([](JobId /*id*/) { return false; });
  heads_.write(head, [this](const std::optional<ArchiveError>& error) {
    end_round(error);
    if (!error) earliest_round_ = latest_round_ = {};
  });
}

/// The head's word counts only for the very ends that these records have, and not across a setback:
/// the records in between may have written to any folder, and no head.
void ClusterFolder::begin_from(const Head& found) {
  const queues::JobTable& jobs = context_.job_table;
  const bool is_set_back = found.forgotten.ranges != jobs.forgotten().recorded().ranges;
  sweeper_.begin_from(found, removals_);
  EndSums ends;
  for (const auto& [id, record] : jobs.kept()) {
    if (found.complete.contains(id)) ends.add(record);
  }
  const auto is_complete = [&](JobId id) {
    return trusts_heads_ && !is_set_back && found.complete.contains(id) &&
           ends.agree_on(id, found.ends) && sweeper_.has_folder(id);
  };
  copier_.begin(is_complete, found.complete);
  has_begun_ = true;
}

void ClusterFolder::compare_all() {
  trusts_heads_ = false;
  copier_.begin([](JobId /*id*/) { return false; }, make_head().kept);
}

void ClusterFolder::disown_copies() {
  if (std::exchange(has_begun_, false)) copier_.begin([](JobId /*id*/) { return false; });
}

/// The archive's owner may free anything in it, so it counts as having none of our jobs. Its
/// folders still tell which ids are taken.
void ClusterFolder::stand_back() {
  disown_copies();
  if (context_.host.now() < next_listing_) return end_round({});
  list_then([this] { end_round({}); });
}

void ClusterFolder::list_then(Callback listed) {
  sweeper_.list([this, listed = std::move(listed)](const std::optional<ArchiveError>& error) {
    if (error) return end_round(error);
    is_listed_ = true;
    next_listing_ = context_.host.now() + between_listings;
    listed();
  });
}

void ClusterFolder::end_round(const std::optional<ArchiveError>& error) {
  if (error && !error_) spdlog::warn("the archive fails: {}", error->reason);
  error_ = error;
  if (error && !heads_.has_read()) disown_copies();
  const auto hang = couriers_.hang();
  is_unreadable_since_ = is_unreadable_since_.value_or(hang ? hang->noticed : context_.host.now());
  if (heads_.owner() != Heads::Owner::unknown) is_unreadable_since_.reset();
  is_in_round_ = false;
  earliest_round_ = context_.host.now() + least_between_heads +
                    std::ssize(context_.job_table.kept()) * 100us +
                    std::ssize(context_.members.nodes()) * 2ms;
  if (error || !heads_.is_established()) latest_round_ = earliest_round_;
}

/// The leader's is first, since it is the surest to be up.
std::vector<std::string> ClusterFolder::addresses() const {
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

Hash ClusterFolder::gist() const {
  const queues::JobTable& jobs = context_.job_table;
  return checksum(fmt::format("{} {} {} {} {}", jobs.last_id(), jobs.gone(),
                              jobs.forgotten().recorded().removed.size(), copier_.complete().size(),
                              fmt::join(addresses(), " ")));
}

Head ClusterFolder::make_head() const {
  const queues::JobTable& jobs = context_.job_table;
  Head head{.life = context_.publisher.life(),
            .last_id = jobs.last_id(),
            .forgotten = jobs.forgotten().recorded(),
            .addresses = addresses(),
            .strangers = sweeper_.strangers()};
  head.forgotten.archive_folders.clear();
  count_work(jobs.kept().size() * 200ns);
  for (const auto& [id, record] : jobs.kept()) {
    head.kept.append(id);
    if (!copier_.complete().contains(id)) continue;
    head.complete.append(id);
    head.ends.add(record);
  }
  return head;
}

std::vector<std::string> ClusterFolder::note_removed() {
  std::vector<std::string> removed = sweeper_.folders_of_removed();
  gone_ = context_.job_table.gone();
  has_removed_since_ = has_removed_since_.value_or(context_.host.now());
  if (removed.empty()) has_removed_since_.reset();
  return removed;
}

/// A job's folder may be later than the last head, and its id may follow a restart.
bool ClusterFolder::has_later_jobs() const {
  const JobId last = context_.job_table.last_id();
  return heads_.owner() == Heads::Owner::later_jobs || sweeper_.has_folder(last + 1) ||
         (sweeper_.last_with_a_folder() > last && !heads_.is_of_a_later_restore());
}

std::optional<std::string> ClusterFolder::trouble() const {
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
  const auto hang = couriers_.hang();
  if (!error_ && !hang) return std::nullopt;
  return context_.failure(error_ ? *error_ : hang->error);
}

ArchiveStatus ClusterFolder::describe(std::vector<std::string>& warnings) {
  copier_.look(false);
  ArchiveStatus behind;
  if (has_removed_since_ || gone_ != context_.job_table.gone()) {
    const Duration now = context_.host.now();
    behind.jobs_behind = note_removed().size();
    behind.seconds_behind = std::max(0.0, seconds(now - has_removed_since_.value_or(now)));
  }
  const auto hang = is_unreadable_since_ ? std::nullopt : couriers_.hang();
  const auto lag = copier_.describe(behind, hang ? hang->noticed : is_unreadable_since_);
  if (lag && !trouble()) {
    warnings.push_back("the archive can't be written, and jobs go on without it: " + *lag);
  } else if (const auto& error = sweeper_.error(); error && !trouble()) {
    warnings.push_back("the archive keeps what it should free: " + error->reason);
  }
  if (const auto& strangers = sweeper_.strangers(); !strangers.empty()) {
    warnings.push_back(fmt::format(
        "the archive has {} jobs whose ids were given again, such as {}. They are neither restored "
        "nor freed; move their folders away, or delete them",
        strangers.size(), context_.key_of(*strangers.begin())));
  }
  return behind;
}

}  // namespace adhex::archive
