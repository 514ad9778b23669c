#include "worker/mailbox.hpp"

#include <algorithm>

namespace adhex::worker {

void Mailbox::open(sweep::Trade& trade) {
  trade_ = &trade;
  sent_[trade.occasion.place % sent_.size()] = trade.out;
}

void Mailbox::accept(halo::Parcel parcel) {
  const halo::Name name = parcel.name;
  if (name.occasion.place < first_wanted_) return;
  received_[name.occasion.place].try_emplace(name.direction, std::move(parcel));
}

bool Mailbox::lacks(const halo::Name& name) const {
  if (name.occasion.place < first_wanted_) return false;
  const auto row = received_.find(name.occasion.place);
  return row == received_.end() || !row->second.contains(name.direction);
}

std::vector<halo::Name> Mailbox::missing() const {
  std::vector<halo::Name> names;
  if (trade_ == nullptr) return names;
  std::ranges::copy_if(trade_->expected, std::back_inserter(names),
                       [this](const halo::Name& name) { return lacks(name); });
  return names;
}

const halo::Parcel* Mailbox::find_sent(const halo::Name& name) const {
  const auto& parcels = sent_[name.occasion.place % sent_.size()];
  const auto found = std::ranges::find(parcels, name, &halo::Parcel::name);
  return found == parcels.end() ? nullptr : &*found;
}

bool Mailbox::complete() {
  if (trade_ == nullptr) return false;
  auto& row = received_[trade_->occasion.place];
  if (row.size() < trade_->expected.size() || !missing().empty()) return false;
  for (const halo::Name& name : trade_->expected) {
    trade_->in.push_back(std::move(row.at(name.direction)));
  }
  first_wanted_ = trade_->occasion.place + 1;
  received_.erase(received_.begin(), received_.lower_bound(first_wanted_));
  trade_ = nullptr;
  return true;
}

}  // namespace adhex::worker
