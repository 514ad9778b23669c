#include "worker/mailbox.hpp"

#include <algorithm>

namespace adhex::worker {

void Mailbox::open(sweep::Transfer& transfer) {
  transfer_ = &transfer;
  sent_[transfer.occasion.place % sent_.size()] = transfer.out;
}

void Mailbox::accept(halo::Message message) {
  const halo::Name name = message.name;
  if (name.occasion.place < first_wanted_) return;
  received_[name.occasion.place].try_emplace(name.direction, std::move(message));
}

bool Mailbox::lacks(const halo::Name& name) const {
  if (name.occasion.place < first_wanted_) return false;
  const auto row = received_.find(name.occasion.place);
  return row == received_.end() || !row->second.contains(name.direction);
}

std::vector<halo::Name> Mailbox::missing() const {
  std::vector<halo::Name> names;
  if (transfer_ == nullptr) return names;
  std::ranges::copy_if(transfer_->expected, std::back_inserter(names),
                       [this](const halo::Name& name) { return lacks(name); });
  return names;
}

const halo::Message* Mailbox::find_sent(const halo::Name& name) const {
  const auto& messages = sent_[name.occasion.place % sent_.size()];
  const auto found = std::ranges::find(messages, name, &halo::Message::name);
  return found == messages.end() ? nullptr : &*found;
}

bool Mailbox::complete() {
  if (transfer_ == nullptr) return false;
  auto& row = received_[transfer_->occasion.place];
  if (row.size() < transfer_->expected.size() || !missing().empty()) return false;
  for (const halo::Name& name : transfer_->expected) {
    transfer_->in.push_back(std::move(row.at(name.direction)));
  }
  first_wanted_ = transfer_->occasion.place + 1;
  received_.erase(received_.begin(), received_.lower_bound(first_wanted_));
  transfer_ = nullptr;
  return true;
}

}  // namespace adhex::worker
