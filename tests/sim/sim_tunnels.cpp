#include "sim/sim_tunnels.hpp"

#include <fmt/format.h>

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;

// These two were measured on such machines.
constexpr Duration message_cost = 130us;
constexpr double seconds_per_byte = 7e-9;
// These are guesses.
constexpr Duration handshake_cost = 4ms;
constexpr Duration least_opening = 50ms;
constexpr Duration for_each_other_opening = 2ms;
constexpr Duration longest_opening = 8s;

constexpr Duration cold_after = 30s;

}  // namespace

Duration Tunnels::cost_of(std::size_t bytes) {
  return message_cost + from_seconds(static_cast<double>(bytes) * seconds_per_byte);
}

Duration Tunnels::open_path() {
  while (!opening_.empty() && opening_.top() <= clock_.now()) opening_.pop();
  const Duration most =
      std::clamp(std::ssize(opening_) * for_each_other_opening, slowest_alone, longest_opening);
  const Duration open = clock_.now() + least_opening + random_.up_to(most);
  opening_.push(open);
  return open;
}

bool Tunnels::is_open(const Process& one, const Process& other) const {
  const auto path = paths_.find(std::minmax({&one, &other}));
  return path != paths_.end() && path->second.open <= clock_.now() &&
         clock_.now() - path->second.used.value_or(Duration()) <= cold_after;
}

/// A real path also stays warm while an idle link is still open over it.
Duration Tunnels::pass(End from, End to, std::size_t bytes) {
  Path& path = paths_[std::minmax<const Process*>({&from.process, &to.process})];
  if (!path.used || clock_.now() - *path.used > cold_after) path = {open_path()};
  path.used = clock_.now();
  const bool had_link = std::exchange(path.has_link, to.process.alive());
  for (const auto& [end, other] : {std::pair(from, to), std::pair(to, from)}) {
    Traffic& counts = traffic[end.name];
    counts.peers.insert(&other.process);
    ++counts.messages;
    if (had_link || !path.has_link) continue;
    ++counts.handshakes;
    clock_.at(std::max(path.open, clock_.now()),
              [&process = end.process] { process.spend(handshake_cost); });
  }
  return std::max(path.open, from.process.spend(cost_of(bytes)));
}

Tunnels::Counts Tunnels::ranked(double rank) const {
  const auto of = [&](const auto& count) -> std::size_t {
    std::vector<std::size_t> all;
    for (const auto& [name, counts] : traffic) all.push_back(std::invoke(count, counts));
    if (all.empty()) return 0;
    std::ranges::sort(all);
    return all[static_cast<std::size_t>(rank * static_cast<double>(all.size() - 1))];
  };
  return {of([](const Traffic& counts) { return counts.peers.size(); }), of(&Traffic::handshakes),
          of(&Traffic::messages)};
}

std::string Tunnels::describe() const {
  const Counts median = ranked(0.5);
  const Counts most = ranked(1);
  return fmt::format("median and most: {} and {} peers, {} and {} handshakes, {} and {} messages",
                     median.peers, most.peers, median.handshakes, most.handshakes, median.messages,
                     most.messages);
}

}  // namespace adhex::sim
