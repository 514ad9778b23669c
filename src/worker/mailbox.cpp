#include "worker/mailbox.hpp"

#include <algorithm>

namespace adhex::worker {
namespace {

auto is_for(std::uint64_t place) {
  return [place](const halo::Message& message) { return message.name.occasion.place == place; };
}

}  // namespace

void Mailbox::open(sweep::Transfer& transfer) {
  ADHEX_CHECK(transfer_ == nullptr);
  transfer_ = &transfer;
  place_ = transfer.occasion.place;
  wanted_ = transfer.expected.size();
  arrived_ = std::ranges::count_if(received_, is_for(place_));
}

bool Mailbox::lacks(const halo::Name& name) const {
  return name.occasion.place >= place_ && !std::ranges::binary_search(keys_, key_of(name));
}

void Mailbox::accept(halo::Message&& message) {
  arrived_ += is_for(place_)(message) ? 1 : 0;
  const Key key = key_of(message.name);
  keys_.insert(std::ranges::upper_bound(keys_, key), key);
  received_.push_back(std::move(message));
}

void Mailbox::collect() {
  if (transfer_ == nullptr) return;
  const std::vector<halo::Name>& expected = transfer_->expected;
  transfer_->in.resize(expected.size());
  for (halo::Message& message : received_) {
    if (!is_for(place_)(message)) continue;
    __builtin_prefetch(message.values.data());  // Another core has packed them.
    const auto name =
        std::ranges::lower_bound(expected, message.name.direction, {}, &halo::Name::direction);
    if (name != expected.end()) transfer_->in[name - expected.begin()] = std::move(message);
  }
  std::erase_if(keys_, [this](const Key& key) { return key.first == place_; });
  std::erase_if(received_, is_for(place_++));
  transfer_ = nullptr;
}

std::vector<halo::Name> Mailbox::missing() const {
  std::vector<halo::Name> names;
  if (complete()) return names;
  std::ranges::copy_if(transfer_->expected, std::back_inserter(names),
                       [this](const halo::Name& name) { return lacks(name); });
  return names;
}

}  // namespace adhex::worker
