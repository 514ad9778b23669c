#include "client/absences.hpp"

#include "client/link.hpp"
#include "os/process.hpp"

namespace adhex::client {

Absences::Absences(const os::ClusterConfig& cluster)
    : watcher_(std::bind_front(&Absences::watch, this), cluster) {}

bool Absences::is_gone(const NodeName& node) {
  constexpr int most_missed = 20;
  const std::scoped_lock lock(mutex_);
  return missed_[node] > most_missed;
}

void Absences::watch(const std::stop_token& stop, const os::ClusterConfig& cluster) {
  const auto stopped = [&] { return stop.stop_requested(); };
  std::optional<Link> link;
  while (!os::wait_until(stopped, std::chrono::seconds(1))) {
    try {
      if (!link) link.emplace(cluster, Patience{.interrupted = stopped});
      const View view = link->call(jobs::GetView{});
      const std::scoped_lock lock(mutex_);
      for (const os::ListedNode& node : cluster.nodes) ++missed_[node.name];
      for (const Member& member : view.members) {
        if (member.state != Member::State::down && member.state != Member::State::left)
          missed_[member.name] = 0;
      }
    } catch (const std::exception&) {
      link.reset();  // The owner's own calls tell it what has become of the leader.
    }
  }
}

}  // namespace adhex::client
