#include "worker/mailbox.hpp"

#include <algorithm>

namespace adhex::worker {
namespace {

std::uint64_t bytes_of(const halo::Parcel& parcel) {
  return parcel.values.size() + halo::parcel_overhead;
}

}  // namespace

void Rack::add(halo::Parcel parcel) {
  const std::uint64_t place = parcel.name.occasion.place;
  if (find(place, parcel.name.direction) != nullptr) return;
  bytes_ += bytes_of(parcel);
  parcels_[place].push_back(std::move(parcel));
}

const halo::Parcel* Rack::find(std::uint64_t place, Index direction) const {
  const auto row = parcels_.find(place);
  if (row == parcels_.end()) return nullptr;
  const auto found = std::ranges::find_if(
      row->second, [&](const halo::Parcel& parcel) { return parcel.name.direction == direction; });
  return found == row->second.end() ? nullptr : &*found;
}

std::size_t Rack::count(std::uint64_t place) const {
  const auto row = parcels_.find(place);
  return row == parcels_.end() ? 0 : row->second.size();
}

void Rack::erase(std::uint64_t first, std::uint64_t end) {
  for (auto row = parcels_.lower_bound(first); row != parcels_.end() && row->first < end;) {
    for (const halo::Parcel& parcel : row->second) bytes_ -= bytes_of(parcel);
    row = parcels_.erase(row);
  }
}

void Mailbox::open(sweep::Trade& trade, bool keep) {
  trade_ = &trade;
  keep_ = keep;
}

void Mailbox::accept(halo::Parcel parcel) {
  if (parcel.name.occasion.place >= first_wanted_) received.add(std::move(parcel));
}

void Mailbox::accept_from_companion(halo::Parcel parcel) {
  const Index direction = parcel.name.direction;
  from_companions_[direction].push_back(std::move(parcel));
}

bool Mailbox::lacks(const halo::Name& name) const {
  const std::uint64_t place = name.occasion.place;
  return place >= first_wanted_ && received.find(place, name.direction) == nullptr;
}

std::vector<halo::Name> Mailbox::earlier(std::size_t link) const {
  std::vector<halo::Name> names;
  for (int back = trade_->age; back > 0; --back) {
    names.push_back(at_place(trade_->expected[link], trade_->occasion.place - back));
  }
  return names;
}

std::vector<halo::Name> Mailbox::missing() const {
  std::vector<halo::Name> names;
  for (std::size_t link = 0; trade_ != nullptr && link < trade_->expected.size(); ++link) {
    const halo::Name& name = trade_->expected[link];
    if (trade_->is_companion(name.source)) continue;
    const halo::Parcel* parcel = received.find(name.occasion.place, name.direction);
    if (parcel == nullptr) names.push_back(name);
    if (parcel == nullptr || !parcel->coded || !trade_->earlier.contains(link)) continue;
    std::ranges::copy_if(earlier(link), std::back_inserter(names),
                         [this](const halo::Name& before) { return lacks(before); });
  }
  return names;
}

void Mailbox::fill_earlier() {
  for (auto& [link, parcels] : trade_->earlier) {
    for (const halo::Name& name : earlier(link)) {
      const halo::Parcel* parcel = received.find(name.occasion.place, name.direction);
      if (parcel != nullptr) parcels.push_back(*parcel);
    }
    if (std::ssize(parcels) < trade_->age) parcels.clear();
  }
}

halo::Parcel Mailbox::take(const halo::Name& name) {
  const auto queue = from_companions_.find(name.direction);
  if (queue == from_companions_.end()) return *received.find(name.occasion.place, name.direction);
  halo::Parcel parcel = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) from_companions_.erase(queue);
  return parcel;
}

bool Mailbox::complete() {
  if (trade_ == nullptr) return false;
  const std::uint64_t place = trade_->occasion.place;
  const std::size_t at_hand = received.count(place) + from_companions_.size();
  if (at_hand < trade_->expected.size() || !missing().empty()) return false;
  for (const halo::Name& name : trade_->expected) trade_->in.push_back(take(name));
  fill_earlier();
  // A link that sends plain values may yet send coded ones, if its source's original comes back.
  const std::uint64_t next = trade_->earlier.empty() ? place + 1 : place - trade_->age;
  if (!keep_) received.erase(0, first_wanted_ = next);
  trade_ = nullptr;
  return true;
}

}  // namespace adhex::worker
