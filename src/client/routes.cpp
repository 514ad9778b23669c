#include "client/routes.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace adhex::client {

Routes::Routes(const os::ClusterConfig& cluster) : listed_(cluster.nodes) {
  if (listed_.empty()) bad_input("the cluster's file lists no node");
  std::stable_partition(listed_.begin(), listed_.end(), [&](const os::ListedNode& node) {
    return std::ranges::count(cluster.keepers, node.name) > 0;
  });
}

void Routes::learn(View view) {
  const std::scoped_lock lock(mutex_);
  ring_.emplace(std::make_shared<const View>(std::move(view)));
}

std::size_t Routes::members() const {
  const std::scoped_lock lock(mutex_);
  return ring_ ? ring_->size() : listed_.size();
}

std::string Routes::for_jobs() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> addresses;
  if (const Member* leader = ring_ ? ring_->find(ring_->view().leader) : nullptr) {
    addresses.push_back(leader->address);
  }
  for (const os::ListedNode& node : listed_) addresses.push_back(node.address);
  for (std::size_t place = 0; ring_ && place < ring_->size(); ++place) {
    const Member& member = ring_->view().members[place];
    if (member.state != Member::State::left) addresses.push_back(member.address);
  }
  return least_suspect(addresses);
}

std::string Routes::for_piece(const PieceId& id) const {
  constexpr std::size_t candidates = 8;
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> addresses;
  if (ring_) {
    for (const Member* node : ring_->holders(id, candidates)) addresses.push_back(node->address);
  }
  if (addresses.empty()) {
    for (const os::ListedNode& node : listed_) addresses.push_back(node.address);
  }
  return least_suspect(addresses);
}

void Routes::failed(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  failures_[address] = Clock::now();
}

void Routes::answered(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  failures_.erase(address);
}

std::string Routes::least_suspect(const std::vector<std::string>& addresses) const {
  const Clock::time_point forgiven = Clock::now() - std::chrono::minutes(1);
  return std::ranges::min(addresses, {}, [&](const std::string& address) {
    const auto failure = failures_.find(address);
    return failure == failures_.end() ? forgiven : std::max(failure->second, forgiven);
  });
}

}  // namespace adhex::client
