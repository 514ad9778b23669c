#include "archive/cluster/survey.hpp"

#include <algorithm>
#include <ranges>

#include "base/codec.hpp"

namespace adhex::archive {
namespace {

constexpr Duration longest_beginning = 3s;
constexpr Duration between_inquiries = 30s;
/// For a node that sees no kept folder.
constexpr Duration between_urgent_inquiries = 2s;
/// NFS's default. That of sshfs is 20 s.
constexpr Duration longest_cached_listing = 1min;

}  // namespace

Survey::Survey(const ClusterContext& context, const Removals& removals, std::uint64_t term)
    : context_(context),
      removals_(removals),
      last_head_{term + context.job_table.forgotten().recorded().skipped_terms, 0,
                 context.publisher.life().id},
      beginning_until_(context.host.now() + longest_beginning) {
  if (is_bucket(context.location)) {
    add({}).has_head = true;
    return;
  }
  for (const auto& [name, viewers] : context.job_table.forgotten().recorded().archive_folders) {
    const std::optional<HeadName> head = HeadName::parse(name);
    if (!head || head->life != last_head_.life) continue;
    Sight& sight = add(head);
    sight.is_recorded = true;
    sight.viewers = viewers;
    // A restore names none. It has read the folder on the keeper that leads first.
    if (viewers.empty()) sight.viewers = {context.host.name()};
  }
  needs_all_nodes_ = sights_.empty() && context.job_table.last_id() > 0;
}

Survey::Sight& Survey::add(const std::optional<HeadName>& head) {
  Sight& sight = sights_.emplace_back();
  sight.has_head = head.has_value();
  sight.folder = std::make_shared<ClusterFolder>(context_, removals_, last_head_, head,
                                                 std::bind_front(&Survey::after_look, this));
  return sight;
}

void Survey::look() {
  if (is_bucket(context_.location)) return;
  const auto is_forgotten = [this](const NodeName& name) {
    const membership::MemberEntry* node = context_.members.find(name);
    return node != nullptr ? node->record.left : context_.host.now() >= beginning_until_;
  };
  for (Sight& sight : sights_) std::erase_if(sight.viewers, is_forgotten);
  std::erase_if(inquiries_, [&](const auto& inquiry) { return is_forgotten(inquiry.first); });
  for (auto& [node, inquiry] : inquiries_) {
    if (const auto listing = std::exchange(inquiry.put_off, std::nullopt)) take(node, *listing);
  }
  std::erase_if(sights_, [](const Sight& sight) {
    const Heads& heads = sight.folder->heads();
    const bool is_anothers = heads.was_anothers() || sight.folder->has_later_jobs();
    return sight.viewers.empty() || (is_anothers && heads.is_gone());
  });
  needs_all_nodes_ = unheard().has_value();
  record();
  ask_those_due();
}

void Survey::ask_those_due() {
  const Duration now = context_.host.now();
  for (const auto& [name, node] : context_.members.nodes()) {
    if (!node.answers()) continue;
    Inquiry& inquiry = inquiries_[name];
    if (inquiry.errand || now < inquiry.due) continue;
    inquiry.due = Duration::max();
    inquiry.errand = context_.dispatch.send(
        name, {.place = {context_.location, cluster_key}, .work = encode(Work(List()))},
        std::bind_front(&Survey::hear, this, name, now));
  }
}

void Survey::hear(const NodeName& node, Duration asked, const std::optional<ErrandResult>& result) {
  Inquiry& inquiry = inquiries_.at(node);
  inquiry.errand.reset();
  inquiry.is_answered |= result.has_value();
  Duration rest = between_urgent_inquiries;
  if (result && result->error) {
    last_error_ = {result->error->kind, fmt::format("{}: {}", node, result->error->reason)};
    inquiry.lapse = {inquiry.lapse ? inquiry.lapse->since : asked, last_error_->reason};
    release_if_emptied(node);
  } else if (result) {
    inquiry.lapse.reset();
    last_listed_ = context_.host.now();
    if (take(node, {result->names, asked})) rest = between_inquiries;
  }
  inquiry.due = std::min(inquiry.due, context_.host.now() + rest);
}

/// A cached listing looks like a copy's. Taking it for one breaks off the folder's writes, and
/// would do so again after each head.
bool Survey::should_put_off(const Listing& listing) const {
  const std::vector<HeadName> heads = heads_among(listing.names);
  if (heads.empty()) return false;
  const auto fits = [&](const Sight& sight) {
    return sight.folder->heads().may_have_been_latest(heads.front(), listing.asked);
  };
  const auto would_disturb = [&](const Sight& sight) {
    const Duration since = context_.host.now() - longest_cached_listing;
    return sight.folder->heads().may_have_been_latest(heads.front(), since) &&
           sight.folder->is_busy();
  };
  return std::ranges::none_of(sights_, fits) && std::ranges::any_of(sights_, would_disturb);
}

bool Survey::has_put_off_a_listing() const {
  return std::ranges::any_of(inquiries_,
                             [](const auto& one) { return one.second.put_off.has_value(); });
}

bool Survey::take(const NodeName& node, const Listing& listing) {
  Inquiry& inquiry = inquiries_.at(node);
  inquiry.put_off = should_put_off(listing) ? std::optional(listing) : std::nullopt;
  if (inquiry.put_off) return false;
  const std::vector<HeadName> heads = heads_among(listing.names);
  inquiry.latest = heads.empty() ? HeadName() : heads.front();
  Sight& sight = sight_of(heads, listing.asked);
  add_viewer(sight, node, listing.names);
  if (!is_kept(sight)) return false;
  if (!sight.folder->has_answered()) sight.folder->go_on();
  return true;
}

/// A node without the mount must not hold up an archive that has been emptied. Beside a copy it is
/// waited for, since that is more often what a missing mount has laid bare.
void Survey::release_if_emptied(const NodeName& node) {
  bool has_empty_successor = false;
  for (Sight& sight : sights_ | std::views::reverse) {
    if (has_empty_successor) sight.viewers.erase(node);
    has_empty_successor |= sight.folder->was_empty() && is_shared(sight);
  }
}

/// The latest head may be one that the last leader wrote, and did not live to record.
Survey::Sight& Survey::sight_of(const std::vector<HeadName>& heads, Duration asked) {
  std::vector<std::optional<HeadName>> names(heads.begin(), heads.end());
  if (names.empty()) names.emplace_back();
  for (const std::optional<HeadName>& name : names) {
    for (Sight& sight : sights_) {
      if (sight.folder->heads().may_have_been_latest(name, asked)) return sight;
    }
  }
  Sight& found = add(names.front());
  found.folder->compare_all();  // A copy's head may be later than its jobs.
  for (const Sight& other : sights_) {
    if (&other != &found) split_if_copy(other, found, heads);
  }
  return found;
}

/// While both had the landmark, errands may have gone to either. And a node that has listed no
/// later head may see either.
void Survey::split_if_copy(const Sight& known, Sight& found, const std::vector<HeadName>& heads) {
  const auto common = std::ranges::find_if(heads, [&known](const HeadName& head) {
    return known.folder->heads().may_have_been_latest(head, Duration::min());
  });
  if (common == heads.end()) return;
  known.folder->compare_all();
  for (const NodeName& node : known.viewers) {
    if (inquiries_[node].latest <= *common) found.viewers.insert(node);
  }
}

void Survey::add_viewer(Sight& sight, const NodeName& node, const std::vector<std::string>& names) {
  Couriers& couriers = sight.folder->context().couriers;
  const bool is_new = sight.viewers.insert(node).second;
  if (!sight.viewers.contains(couriers.lister()) || sight.folder->heads().is_gone() ||
      (is_new && node == context_.host.name()))
    couriers.set_lister(node);
  const std::vector<HeadName> heads = heads_among(names);
  sight.is_of_other_life =
      std::ranges::count(heads, last_head_.life, &HeadName::life) < std::ssize(heads);
  sight.has_our_jobs = !sight.is_of_other_life && std::ranges::any_of(names, [&](const auto& name) {
    return cluster_key + '/' + name == jobs_key(last_head_.life);
  });
  sight.was_shared |= is_shared(sight);
  for (Sight& other : sights_) {
    if (&other != &sight) other.viewers.erase(node);
  }
  std::erase_if(sights_, [](const Sight& other) { return other.viewers.empty(); });
}

void Survey::after_look(const ClusterFolder& folder) {
  const auto sight =
      std::ranges::find(sights_, &folder, [](const Sight& one) { return one.folder.get(); });
  if (sight == sights_.end() || is_bucket(context_.location)) return;
  for (const NodeName& node : sight->viewers) inquiries_[node].due = {};
  const std::optional<HeadName>& head = folder.heads().landmark();
  if (head && !std::exchange(sight->has_head, true))
    sight->viewers = {folder.context().couriers.lister()};
  // A listing that was out of date has passed for another folder.
  for (Sight& other : sights_) {
    if (&other != &*sight && !other.viewers.empty() &&
        other.folder->heads().may_have_been_latest(head, context_.host.now()))
      other.viewers.merge(std::exchange(sight->viewers, {}));
  }
  record();
  ask_those_due();
}

void Survey::record() const {
  if (needs_all_nodes_) return;
  control::ArchiveFolders folders;
  for (const Sight& sight : sights_) {
    const Heads& heads = sight.folder->heads();
    const std::optional<HeadName>& head = heads.landmark();
    if (head && is_kept(sight) && !sight.is_of_other_life && !heads.was_anothers())
      folders[head->text()].insert(sight.viewers.begin(), sight.viewers.end());
  }
  context_.job_table.forgotten().note_archive_folders(folders);
}

bool Survey::has_witness(const Sight& sight) const {
  std::set<std::string_view> machines;
  for (const NodeName& name : sight.viewers) {
    if (const auto* node = context_.members.find(name)) machines.insert(node->record.offer.machine);
    if (machines.size() > 1) return true;
  }
  return !sight.folder->context().couriers.needs_witness(context_.location);
}

/// The last machine can get no witness, so it is enough that the folder was kept before.
bool Survey::is_shared(const Sight& sight) const {
  return sight.has_head &&
         (has_witness(sight) || (sight.is_recorded && context_.members.machines_up(2) < 2));
}

bool Survey::is_kept(const Sight& sight) const {
  const auto is_ours = [this](const Sight& one) { return one.has_our_jobs && is_shared(one); };
  if (sight.is_of_other_life && std::ranges::any_of(sights_, is_ours)) return false;
  return sight.is_recorded || sight.was_shared || sight.has_our_jobs || has_witness(sight);
}

std::vector<std::shared_ptr<ClusterFolder>> Survey::kept() const {
  std::vector<std::shared_ptr<ClusterFolder>> folders;
  for (const Sight& sight : sights_) {
    if (is_kept(sight)) folders.push_back(sight.folder);
  }
  return folders;
}

bool Survey::has_heard(const NodeName& node) const {
  return inquiries_.contains(node) && inquiries_.at(node).is_answered;
}

std::optional<NodeName> Survey::unheard() const {
  if (!needs_all_nodes_) return std::nullopt;
  for (const auto& [name, node] : context_.members.nodes()) {
    if (!node.record.left && !has_heard(name)) return name;
  }
  return std::nullopt;
}

bool Survey::is_beginning() const {
  if (context_.host.now() >= beginning_until_) return false;
  const auto is_awaited = [this](const auto& node) {
    return node.second.answers() && !has_heard(node.first);
  };
  if (std::ranges::any_of(context_.members.nodes(), is_awaited)) return true;
  const std::vector<std::shared_ptr<ClusterFolder>> folders = kept();
  return folders.empty() ? !last_error_
                         : !std::ranges::all_of(folders, &ClusterFolder::has_answered);
}

std::optional<ArchiveError> Survey::unshared() const {
  const auto counts = [this](const Sight& sight) { return is_shared(sight) && is_kept(sight); };
  if (std::ranges::any_of(sights_, counts)) return std::nullopt;
  const std::vector<NodeName> viewers = one_viewer_of_each();
  if (viewers.empty()) return last_error_.value_or(ArchiveError{.reason = "it has not answered"});
  return ArchiveError{
      .reason = fmt::format(
          "no other machine sees what {} sees in {}; do all nodes share the folder?{}",
          viewers.front(), context_.location, last_error_ ? ' ' + last_error_->reason : "")};
}

std::optional<ArchiveError> Survey::doubt() const {
  const std::optional<NodeName> node = unheard();
  if (!node || unshared()) return unshared();
  return ArchiveError{
      .reason = fmt::format(
          "{} has not said which folder it sees there. Mend that node, or forget it", *node)};
}

std::vector<NodeName> Survey::one_viewer_of_each() const {
  std::vector<NodeName> nodes;
  for (const Sight& sight : sights_) {
    if (!sight.viewers.empty()) nodes.push_back(*sight.viewers.begin());
  }
  return nodes;
}

std::optional<std::string> Survey::blind_node() const {
  for (const auto& [node, inquiry] : inquiries_) {
    if (inquiry.lapse && inquiry.lapse->since < last_listed_ && context_.members.answers(node))
      return "a node can't use the archive, so others do its share. " + inquiry.lapse->reason;
  }
  return std::nullopt;
}

std::optional<std::string> Survey::difference() const {
  const std::vector<NodeName> viewers = one_viewer_of_each();
  if (viewers.size() < 2) return std::nullopt;
  return fmt::format(
      "{} and {} last saw different files in the archive {}; do all nodes share the folder? Mend "
      "the wrong one's mount, or forget it if it is lost",
      viewers[0], viewers[1], context_.location);
}

}  // namespace adhex::archive
