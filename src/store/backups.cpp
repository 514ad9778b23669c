#include "store/backups.hpp"

#include <algorithm>

namespace adhex::store {
namespace {

constexpr Duration between_looks = std::chrono::seconds(2);

bool is_backup(const std::string& name) {
  const std::size_t slash = name.rfind('/');
  return name.substr(0, slash) == backups_folder && name.ends_with(".bak");
}

}  // namespace

void Backups::follow_ring(bool draining) {
  if (std::exchange(is_draining_, draining) != draining) watch_.reset();
  // A keeper may have come back with an empty disk.
  if (draining ? !watch_ : std::ranges::count(records_().with_set_aside, host_.name()) > 0) wake();
}

void Backups::wake() {
  if (watch_ && !watch_->pause) return;
  if (!watch_) watch_.emplace();
  look();
}

std::vector<Member> Backups::heirs() const {
  std::vector<Member> members = ring_.view().members;
  std::erase_if(members, [](const Member& member) { return !member.holds_copies(); });
  std::ranges::stable_partition(members, [keepers = records_().keepers](const Member& member) {
    return std::ranges::count(keepers, member.name) > 0;
  });
  return members;
}

bool Backups::holds(const Member& member, const std::string& name) const {
  const auto& holders = watch_->holders->at(name);
  return holders.contains(member.name) && holders.at(member.name) == member.incarnation;
}

std::size_t Backups::copies_lacking(const std::string& name) const {
  std::set<std::string> machines;
  std::set<std::string> holding;
  for (const Member& heir : heirs()) {
    machines.insert(heir.machine);
    if (holds(heir, name)) holding.insert(heir.machine);
  }
  const std::size_t wanted = std::clamp<std::size_t>(machines.size(), 1, 2);
  return wanted - std::min(wanted, holding.size());
}

bool Backups::is_due(const Member& heir, const std::string& name) const {
  if (holds(heir, name)) return false;
  if (is_draining_) return copies_lacking(name) > 0;
  return heir.name != host_.name() && std::ranges::count(records_().keepers, heir.name) > 0;
}

/// A disk that fails is not waited for.
bool Backups::are_handed_on() const {
  const Member* self = ring_.find(host_.name());
  if (self != nullptr && self->disk_fails) return true;
  const auto is_safe = [this](const auto& backup) { return copies_lacking(backup.first) == 0; };
  return is_draining_ && watch_->holders && std::ranges::all_of(*watch_->holders, is_safe);
}

void Backups::look() {
  watch_->pause.reset();
  host_.disk().list(backups_folder, watch_->lifetime.bind([this](const Disk::Listing& files) {
    watch_->tried.clear();
    if (files) {
      auto before = std::move(watch_->holders).value_or(Holders());
      Holders& holders = watch_->holders.emplace();
      for (const Disk::Entry& file : *files) {
        if (is_backup(file.name)) holders[file.name] = std::move(before[file.name]);
      }
    }
    hand_on_next();
  }));
}

void Backups::hand_on_next() {
  for (const auto& [name, holders] : watch_->holders.value_or(Holders())) {
    for (const Member& heir : heirs()) {
      if (!is_due(heir, name) || !watch_->tried.emplace(name, heir.name).second) continue;
      const auto read = [this, name, to = heir](const Disk::Contents& file) {
        file.bytes ? send(to, name, *file.bytes, 0) : hand_on_next();
      };
      return host_.disk().read(name, watch_->lifetime.bind(read));
    }
  }
  host_.after(between_looks, watch_->pause.emplace().bind([this] { look(); }));
}

void Backups::send(const Member& to, const std::string& name, const Bytes& file,
                   std::size_t offset) {
  const Bytes part = file.slice(offset, std::min(chunk_size, file.size() - offset));
  const auto sent = [=, this](const std::optional<HoldBackup::Reply>& reply) {
    using State = HoldBackup::Reply::State;
    const State state = reply ? reply->state : State::failed;
    if (state == State::wants_more) return send(to, name, file, offset + part.size());
    if (state == State::held) watch_->holders->at(name)[to.name] = to.incarnation;
    hand_on_next();
  };
  peers_.call(to.name, HoldBackup{name, file.size(), offset, part}, watch_->lifetime.bind(sent));
}

/// A backup's name says which records it has, so one of the same name stays.
void Backups::serve(const NodeName& from, const HoldBackup& part, const Peers::Respond& respond) {
  using State = HoldBackup::Reply::State;
  if (is_draining_ || !is_backup(part.name)) return respond(HoldBackup::Reply{State::failed});
  if (part.offset > 0) return take(from, part, respond);
  host_.disk().list(backups_folder, lifetime_.bind([=, this](const Disk::Listing& files) {
    if (files && std::ranges::count(*files, part.name, &Disk::Entry::name) > 0)
      return respond(HoldBackup::Reply{State::held});
    if (!files || host_.disk().free_bytes() < part.size)
      return respond(HoldBackup::Reply{State::failed});
    arriving_[from] = {part.name};
    take(from, part, respond);
  }));
}

void Backups::take(const NodeName& from, const HoldBackup& part, const Peers::Respond& respond) {
  using State = HoldBackup::Reply::State;
  const auto found = arriving_.find(from);
  if (found == arriving_.end() || found->second.name != part.name ||
      found->second.size < part.offset)
    return respond(HoldBackup::Reply{State::failed});
  if (found->second.size > part.offset) return respond(HoldBackup::Reply{State::wants_more});
  found->second.parts.push_back(part.bytes);
  found->second.size += part.bytes.size();
  if (found->second.size < part.size) return respond(HoldBackup::Reply{State::wants_more});
  host_.disk().write(part.name, std::move(arriving_.extract(found).mapped().parts),
                     lifetime_.bind([this, respond](const std::optional<std::string>& error) {
                       if (!error) wake();
                       respond(HoldBackup::Reply{error ? State::failed : State::held});
                     }));
}

}  // namespace adhex::store
