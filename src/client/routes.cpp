#include "client/routes.hpp"

#include <algorithm>
#include <set>

#include "base/error.hpp"

namespace adhex::client {

Routes::Routes(const os::ClusterConfig& cluster)
    : listed_(cluster.nodes), temporary_(cluster.temporary), discovery_(cluster) {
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

std::vector<std::string> Routes::for_jobs() const {
  if (temporary_) return {listed_.front().address};
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> addresses;
  if (const Member* leader = ring_ ? ring_->find(ring_->view().leader) : nullptr) {
    addresses.push_back(leader->address);
  }
  for (const os::ListedNode& node : listed_) addresses.push_back(node.address);
  addresses.insert(addresses.end(), discovered_.begin(), discovered_.end());
  for (std::size_t place = 0; ring_ && place < ring_->size(); ++place) {
    const Member& member = ring_->view().members[place];
    if (member.state != Member::State::left) addresses.push_back(member.address);
  }
  return least_suspect(std::move(addresses));
}

std::vector<std::string> Routes::for_piece(const PieceId& id) const {
  constexpr std::size_t candidates = 8;
  if (const std::scoped_lock lock(mutex_); ring_) {
    std::vector<std::string> addresses;
    for (const Member* node : ring_->holders(id, candidates)) addresses.push_back(node->address);
    if (!addresses.empty()) return least_suspect(std::move(addresses));
  }
  return for_jobs();
}

bool Routes::all_have_failed() const {
  const std::scoped_lock lock(mutex_);
  const auto has_failed = [&](const std::string& address) { return failures_.contains(address); };
  return std::ranges::all_of(discovered_, has_failed) &&
         std::ranges::all_of(listed_, [&](const os::ListedNode& node) {
           return has_failed(node.address) || (temporary_ && &node != &listed_.front());
         });
}

void Routes::look_further() {
  std::vector<std::string> found = discovery_.look(std::chrono::milliseconds(300));
  const std::scoped_lock lock(mutex_);
  discovered_ = std::move(found);
}

void Routes::failed(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  failures_[address] = Clock::now();
}

void Routes::answered(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  failures_.erase(address);
}

/// A large cluster's nodes take turns, but each try has the first few: the leader and the keepers.
std::vector<std::string> Routes::least_suspect(std::vector<std::string> addresses) const {
  constexpr std::size_t always = 6;
  constexpr std::size_t in_turn = 26;
  std::set<std::string> seen;
  std::erase_if(addresses,
                [&](const std::string& address) { return !seen.insert(address).second; });
  const std::vector first(addresses.begin(),
                          addresses.begin() + std::min(always, addresses.size()));
  const Clock::time_point forgiven = Clock::now() - std::chrono::minutes(1);
  // Those that were never tried go before the forgiven, if that is the only way to give them a
  // turn.
  const bool crowded = addresses.size() > in_turn && failures_.size() >= in_turn;
  std::ranges::stable_sort(addresses, {}, [&](const std::string& address) {
    const auto failure = failures_.find(address);
    if (failure == failures_.end()) return crowded ? Clock::time_point::min() : forgiven;
    return crowded ? failure->second : std::max(failure->second, forgiven);
  });
  addresses.resize(std::min(addresses.size(), in_turn));
  for (const std::string& address : first) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

}  // namespace adhex::client
