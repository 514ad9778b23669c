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
  if (!draining) return drain_.reset();
  if (drain_) return;
  drain_.emplace();
  look();
}

std::vector<Member> Backups::heirs() const {
  std::vector<Member> members = ring_.view().members;
  std::erase_if(members, [](const Member& member) { return !member.holds_copies(); });
  std::ranges::stable_partition(members, [keepers = keepers_()](const Member& member) {
    return std::ranges::count(keepers, member.name) > 0;
  });
  return members;
}

std::size_t Backups::copies_lacking(const std::string& name) const {
  std::set<std::string> machines;
  std::set<std::string> holding;
  for (const Member& heir : heirs()) {
    machines.insert(heir.machine);
    if (drain_->holders->at(name).contains(heir.name)) holding.insert(heir.machine);
  }
  const std::size_t wanted = std::clamp<std::size_t>(machines.size(), 1, 2);
  return wanted - std::min(wanted, holding.size());
}

/// A disk that fails is not waited for.
bool Backups::are_handed_on() const {
  const Member* self = ring_.find(host_.name());
  if (self != nullptr && self->disk_fails) return true;
  const auto is_safe = [this](const auto& backup) { return copies_lacking(backup.first) == 0; };
  return drain_ && drain_->holders && std::ranges::all_of(*drain_->holders, is_safe);
}

void Backups::look() {
  host_.disk().list(backups_folder, drain_->lifetime.bind([this](const Disk::Listing& files) {
    drain_->tried.clear();
    if (files) {
      auto before = std::move(drain_->holders).value_or(Holders());
      Holders& holders = drain_->holders.emplace();
      for (const Disk::Entry& file : *files) {
        if (is_backup(file.name)) holders[file.name] = std::move(before[file.name]);
      }
    }
    hand_on_next();
  }));
}

void Backups::hand_on_next() {
  for (const auto& [name, holders] : drain_->holders.value_or(Holders())) {
    if (copies_lacking(name) == 0) continue;
    for (const Member& heir : heirs()) {
      if (holders.contains(heir.name) || !drain_->tried.emplace(name, heir.name).second) continue;
      const auto read = [this, name, to = heir.name](const Disk::Contents& file) {
        file.bytes ? send(to, name, *file.bytes, 0) : hand_on_next();
      };
      return host_.disk().read(name, drain_->lifetime.bind(read));
    }
  }
  host_.after(between_looks, drain_->lifetime.bind([this] { look(); }));
}

void Backups::send(const NodeName& to, const std::string& name, const Bytes& file,
                   std::size_t offset) {
  const Bytes part = file.slice(offset, std::min(chunk_size, file.size() - offset));
  const auto sent = [=, this](const std::optional<HoldBackup::Reply>& reply) {
    using State = HoldBackup::Reply::State;
    const State state = reply ? reply->state : State::failed;
    if (state == State::wants_more) return send(to, name, file, offset + part.size());
    if (state == State::held) drain_->holders->at(name).insert(to);
    hand_on_next();
  };
  peers_.call(to, HoldBackup{name, file.size(), offset, part}, drain_->lifetime.bind(sent));
}

/// A backup's name says which records it has, so one of the same name stays.
void Backups::serve(const NodeName& from, const HoldBackup& part, const Peers::Respond& respond) {
  using State = HoldBackup::Reply::State;
  if (drain_ || !is_backup(part.name)) return respond(HoldBackup::Reply{State::failed});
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
                     lifetime_.bind([respond](const std::optional<std::string>& error) {
                       respond(HoldBackup::Reply{error ? State::failed : State::held});
                     }));
}

}  // namespace adhex::store
