#include "membership/member_table.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/planted.hpp"
#include "protocol/limits.hpp"
#include "protocol/shrinking.hpp"

namespace adhex::membership {

using control::Offer;
using control::TreeNode;

namespace {

const char* words_for(Absence absence) {
  if (absence == Absence::dead) return "its process has ended";
  return absence == Absence::paused ? "its process is paused or can't answer"
                                    : "its machine is off or cut off";
}

bool is_as_asked(const control::NodeRecord& record, jobs::ChangeNode::Action action) {
  using Action = jobs::ChangeNode::Action;
  if (action == Action::forget) return record.left;
  return !record.left &&
         (action == Action::drain ? record.draining : !record.draining && !record.barred);
}

bool may_hold_single_copies(const control::NodeRecord& record) {
  return record.offer.copies != control::Copies::two;
}

}  // namespace

Member::State MemberEntry::state() const {
  if (record.left) return Member::State::left;
  if (record.down) return Member::State::down;
  return record.draining || record.offer.has_notice ? Member::State::draining : Member::State::up;
}

bool MemberEntry::is_drained() const {
  return answers() && record.draining && record.offer.drained &&
         (record.offer.changes == record.changes || planted("any-drain-counts"));
}

MemberTable::MemberTable(Host& host, control::Recorder& recorder, control::Publisher& publisher,
                         const control::NodeSettings& settings, Events events)
    : host_(host),
      recorder_(recorder),
      publisher_(publisher),
      settings_(settings),
      single_machine_(settings.single_machine),
      events_(std::move(events)) {}

Member MemberTable::member(const NodeName& name, const MemberEntry& node) {
  const Offer& offer = node.record.offer;
  return {name,
          offer.address,
          offer.machine,
          node.state(),
          offer.incarnation,
          node.slow_disk,
          node.slow_link,
          node.defect ? std::optional(node.defect->kind) : std::nullopt,
          node.disk_fails(),
          node.record.changes,
          offer.zone,
          offer.has_notice && node.answers() && !node.record.draining,
          node.stalls};
}

std::vector<Member> MemberTable::members() const {
  std::vector<Member> all;
  all.reserve(nodes_.size());
  for (const auto& [name, node] : nodes_) all.push_back(member(name, node));
  return all;
}

void MemberTable::load(const Record& record) {
  const NodeName name = record.key.substr(std::string_view(control::keys::node).size());
  MemberEntry& node = nodes_[name] = {control::from_record<control::NodeRecord>(record)};
  node.record.offer.drained = false;  // This may be a backup. The node tells each leader anew.
  // A backup can bring back a node whose slot another has taken since.
  if (slots_.contains(node.record.slot)) node.record.slot = lowest_free_slot();
  slots_.insert(node.record.slot);
  host_.learn_address(name, node.record.offer.address);
  were_recorded_ = true;
  const auto is_old_and_elsewhere = [&](const auto& other) {
    const control::NodeRecord& theirs = other.second.record;
    return !theirs.single_machine && theirs.offer.machine != node.record.offer.machine;
  };
  const std::optional<bool> single = node.record.single_machine;
  if (single_machine_ && (single ? !*single : std::ranges::any_of(nodes_, is_old_and_elsewhere)))
    set_several_machines();
  publish(name, node);
}

void MemberTable::write(const NodeName& name, control::NodeRecord& record) {
  record.single_machine = single_machine_;
  recorder_.change({{control::to_record(control::keys::node + name, record)}});
}

void MemberTable::publish(const NodeName& name, const MemberEntry& node) {
  publisher_.tell(TreeNode{.member = member(name, node),
                           .slot = node.record.slot,
                           .owes_copies = may_hold_single_copies(node.record),
                           .lapsed = node.record.lapsed});
}

void MemberTable::store(const NodeName& name, MemberEntry& node) {
  write(name, node.record);
  publish(name, node);
  events_.changed();
}

/// This node knows that it is no twin: the records may have an address that it had before.
bool MemberTable::is_twin(const NodeName& name, const Offer& offer) const {
  if (name == host_.name() || !answers(name)) return false;
  const Offer& present = nodes_.at(name).record.offer;
  return Site{offer.address, offer.machine}.differs_from({present.address, present.machine});
}

void MemberTable::note_twin(const NodeName& name, const std::string& address) {
  auto& twin = nodes_.at(name).twin;
  if (!twin)
    spdlog::warn("a second process, at {}, has the name {}, and is not admitted", address, name);
  twin = {address, host_.now()};
}

void MemberTable::note_challenge(const NodeName& name) {
  const auto node = nodes_.find(name);
  if (node == nodes_.end()) return;
  ++node->second.challenges;
  node->second.challenged = host_.now();
}

void MemberTable::set_defect(const NodeName& name, const std::optional<Defect>& defect) {
  MemberEntry& node = nodes_.at(name);
  const bool same =
      defect ? node.has(defect->kind) && node.disk_fails() == defect->disk_fails : !node.defect;
  node.defect = defect;
  if (same) return;
  defect ? spdlog::warn("{} {}", name, defect->cause)
         : spdlog::info("{} reports no defect any more", name);
  publish(name, node);
  events_.changed();
}

bool MemberTable::is_growing() const {
  return settings_.single_machine && !single_machine_ &&
         std::ranges::any_of(nodes_, [](const auto& node) {
           return node.second.answers() && node.second.record.offer.copies == control::Copies::one;
         });
}

bool MemberTable::lacks_second_copies() const {
  const auto lacks = [](const auto& node) {
    return !node.second.record.left && may_hold_single_copies(node.second.record);
  };
  return single_machine_ || (settings_.single_machine && std::ranges::any_of(nodes_, lacks));
}

void MemberTable::admit(const NodeName& name, Offer offer) {
  ADHEX_CHECK(name == without_twin_mark(name) && !is_twin(name, offer));
  const bool is_new = !nodes_.contains(name);
  if (is_new && nodes_.size() - count(Member::State::left) >= limits::nodes) {
    fail("{} can't join: the cluster has {} nodes, which is the limit", name, limits::nodes);
  }
  if (is_new) {
    const auto slot = take_slot();
    nodes_[name].record.slot = slot;
  }
  MemberEntry& node = nodes_.at(name);
  control::NodeRecord& record = node.record;
  node.challenges = 0;
  // A new process must look before it knows, but the time of one machine does not come back.
  if (!is_new && !single_machine_ && !may_hold_single_copies(record))
    offer.copies = control::Copies::two;
  const bool same_process = !is_new && record.offer.incarnation == offer.incarnation;
  if (same_process && !record.lapsed && (record.left || !record.down)) {
    offer.has_notice |= record.offer.has_notice;  // An earlier offer may come late.
    offer.notice = std::max(offer.notice, record.offer.notice);
    const bool is_news =
        offer.has_notice != record.offer.has_notice || offer.copies != record.offer.copies;
    record.offer = offer;
    return is_news ? store(name, node) : write(name, record);
  }
  node.is_vacant = false;
  if (same_process && node.marked_down) events_.returned(name, host_.now() - *node.marked_down);
  if (!is_new && node.answers()) events_.lost(name, name + " was restarted", {});
  spdlog::info("{} joined, at {}", name, offer.address);
  const std::optional<JobId> barred =
      record.barred && !record.left ? record.barred : bar_on(offer.machine);
  const bool disk_in_doubt =
      !record.left && (record.disk_in_doubt ||
                       (!same_process && !single_machine_ && may_hold_single_copies(record)));
  record = {offer, record.slot, false, record.draining && !record.left, false, record.changes};
  record.barred = barred;
  record.disk_in_doubt = disk_in_doubt;
  node.twin.reset();
  const bool grew = single_machine_ && is_on_second_machine(offer);
  if (grew) set_several_machines();
  // A newcomer has no piece from that time, unless it is a node of the first machine, renamed.
  const auto may_be_its_old_name = [&](const auto& other) {
    const control::NodeRecord& theirs = other.second.record;
    return other.first != name && !theirs.left && theirs.offer.machine == offer.machine &&
           may_hold_single_copies(theirs);
  };
  if (is_new && !single_machine_ && name != host_.name() &&
      std::ranges::none_of(nodes_, may_be_its_old_name))
    record.offer.copies = control::Copies::two;
  store(name, node);
  if (grew) events_.grew();
}

std::uint32_t MemberTable::lowest_free_slot() const {
  std::uint32_t slot = 0;
  for (auto taken = slots_.begin(); taken != slots_.end() && *taken == slot; ++taken) ++slot;
  return slot;
}

/// Every node erases the entry as it hears of the slot's new holder.
std::uint32_t MemberTable::take_slot() {
  const auto vacant =
      std::ranges::find_if(nodes_, [](const auto& one) { return one.second.is_vacant; });
  if (vacant == nodes_.end()) return *slots_.insert(lowest_free_slot()).first;
  recorder_.change({.erases = {control::keys::node + vacant->first}});
  return nodes_.extract(vacant).mapped().record.slot;
}

void MemberTable::add_absence(const NodeName& name, Duration time) {
  control::NodeRecord& record = nodes_.at(name).record;
  record.absent_for += time;
  write(name, record);
}

void MemberTable::let_lapse(const NodeName& name) {
  MemberEntry& node = nodes_.at(name);
  ADHEX_CHECK(!node.answers());
  spdlog::info("{} is forgotten: it has long been away, and holds nothing that is needed", name);
  node.record.left = node.record.lapsed = true;
  node.marked_down.reset();
  store(name, node);
}

void MemberTable::judge_disk(const NodeName& name, std::optional<JobId> job_without_copy) {
  MemberEntry& node = nodes_.at(name);
  node.job_without_copy = job_without_copy;
  if (job_without_copy) return;
  node.record.disk_in_doubt = false;
  write(name, node.record);
}

/// If one machine is left, it has the only copies again.
void MemberTable::doubt_last_machine() {
  if (single_machine_ || fewest_machines({.members = members()}, settings_.single_machine) > 1)
    return;
  for (auto& [name, node] : nodes_) {
    if (node.record.left || (node.record.draining && machines_up(1) > 0)) continue;
    if (!std::exchange(node.record.disk_in_doubt, true)) write(name, node.record);
  }
}

/// A machine may have another name after a restart, so the records of other nodes prove nothing.
bool MemberTable::is_on_second_machine(const Offer& offer) const {
  if (settings_.computes) return offer.machine != settings_.machine;
  return std::ranges::any_of(nodes_, [&](const auto& other) {
    return other.second.record.offer.machine != offer.machine;
  });
}

void MemberTable::set_several_machines() {
  single_machine_ = false;
  publisher_.set_several_machines();
}

void MemberTable::mark_down(const NodeName& name, Duration silent, Absence absence) {
  if (!answers(name)) return;
  const std::string cause =
      fmt::format("{} was silent for {:.1f} s: {}", name, seconds(silent), words_for(absence));
  spdlog::warn("{}. It is marked down", cause);
  events_.lost(name, cause, silent);
  MemberEntry& node = nodes_.at(name);
  node.record.down = true;
  node.marked_down = host_.now();
  store(name, node);
}

std::optional<JobId> MemberTable::bar_on(const std::string& machine) const {
  for (const auto& [name, node] : nodes_) {
    const control::NodeRecord& record = node.record;
    if (record.barred && !record.left && record.offer.machine == machine) return record.barred;
  }
  return std::nullopt;
}

void MemberTable::bar(const NodeName& name, JobId job) {
  spdlog::error("{} is barred: its machine failed a check of job {} that others passed", name, job);
  MemberEntry& node = nodes_.at(name);
  node.record.barred = job;
  ++node.record.changes;  // A late copy of an earlier `resume` must not lift the bar.
  store(name, node);
}

void MemberTable::lift_bar(const std::string& machine) {
  for (auto& [name, node] : nodes_) {
    if (!node.record.barred || node.record.offer.machine != machine) continue;
    spdlog::info("{} is no longer barred", name);
    node.record.barred.reset();
    store(name, node);
  }
}

void MemberTable::change(const jobs::ChangeNode& change, bool was_keeper) {
  using Action = jobs::ChangeNode::Action;
  if (was_keeper && change.action == Action::forget && !nodes_.contains(change.node)) {
    const std::uint32_t slot = take_slot();
    MemberEntry& unknown = nodes_[change.node] = {{.slot = slot, .down = true, .left = true}};
    return store(change.node, unknown);
  }
  if (!nodes_.contains(change.node)) bad_input("there is no node '{}'", change.node);
  MemberEntry& node = nodes_.at(change.node);
  if (change.after.value_or(node.record.changes) != node.record.changes) {
    if (is_as_asked(node.record, change.action)) return;
    fail("another command has changed {} meanwhile; see `adhex status`, and ask again",
         change.node);
  }
  if (change.action != Action::forget) {
    if (node.record.left) bad_input("{} has left; start it again to have it join", change.node);
    node.record.draining = change.action == Action::drain;
    if (change.action == Action::resume) lift_bar(node.record.offer.machine);
  } else if (node.answers() && !node.is_drained()) {
    bad_input(
        "{} is running and may hold the only copies of pieces; drain it first, and wait "
        "until its status says that it is drained",
        change.node);
  } else {
    events_.lost(change.node, change.node + " left", {});
    node.record.left = true;
  }
  ++node.record.changes;
  doubt_last_machine();
  store(change.node, node);
}

void MemberTable::publish_health() {
  for (auto& [name, node] : nodes_) {
    const std::tuple found(node.health.has_slow_disk(host_.now()),
                           node.health.has_slow_link(host_.now()), node.health.stalls(host_.now()));
    auto published = std::tie(node.slow_disk, node.slow_link, node.stalls);
    if (found == published) continue;
    published = found;
    const std::string slowness = node.health.slowness(host_.now());
    spdlog::info("{} {}", name, slowness.empty() ? "is no longer taken to be slow" : slowness);
    publish(name, node);
  }
}

double MemberTable::pace(const MemberEntry& node) const { return node.health.pace(host_.now()); }

double MemberTable::lasting_pace(const MemberEntry& node) const {
  return node.health.lasting_pace(host_.now());
}

const MemberEntry* MemberTable::find(const NodeName& name) const {
  const auto node = nodes_.find(name);
  return node == nodes_.end() ? nullptr : &node->second;
}

bool MemberTable::answers(const NodeName& name) const {
  const MemberEntry* node = find(name);
  return node != nullptr && node->answers();
}

std::size_t MemberTable::count(Member::State state) const {
  return std::ranges::count_if(nodes_,
                               [&](const auto& node) { return node.second.state() == state; });
}

std::size_t MemberTable::machines_up(std::size_t most) const {
  std::set<std::string_view> machines;
  for (const auto& [name, node] : nodes_) {
    if (node.state() == Member::State::up) machines.insert(node.record.offer.machine);
    if (machines.size() == most) break;
  }
  return machines.size();
}

}  // namespace adhex::membership
