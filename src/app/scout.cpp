#include "app/scout.hpp"

#include <spdlog/spdlog.h>

#include "os/caller.hpp"

namespace adhex::app {

using namespace std::chrono_literals;

Scout::Scout(os::RealHost& host, const os::ClusterConfig& cluster, std::string address, Hooks hooks)
    : host_(host), cluster_(cluster), address_(std::move(address)), hooks_(std::move(hooks)) {
  if (!discovery_.has_sources()) return;
  background_ = std::make_unique<etcd::Background>(host, 1);
  search();
}

void Scout::search() {
  constexpr int searches_until_warning = 5;
  background_->run([this] { return find_one(); },
                   [this](const std::optional<os::ListedNode>& found, const std::string& failure) {
                     if (found && found->name != host_.name()) hooks_.introduce(*found);
                     if (++searches_ == searches_until_warning && !found)
                       spdlog::warn("no other node is found: {}", failure);
                     search_later(std::min<Duration>(searches_ * 250ms, 10s));
                   });
}

void Scout::search_later(Duration pause) {
  host_.after(pause, lifetime_.bind([this] {
    if (!hooks_.has_leader()) return search();
    searches_ = 0;
    search_later(5s);
  }));
}

os::ListedNode Scout::find_one() {
  std::vector<std::string> addresses = discovery_.look(1s);
  std::erase(addresses, address_);
  if (addresses.empty()) fail("there is no address to try. {}", discovery_.trouble());
  const os::Caller::Reached reached =
      os::Caller(cluster_, [this] { return is_ending_.load(); }).reach(addresses, 2s, true);
  if (!reached.address) fail("{}", reached.missed.front().text());
  return {reached.name, *reached.address};
}

}  // namespace adhex::app
