#include "os/race.hpp"

#include <algorithm>
#include <list>

namespace adhex::os {
namespace {

using RaceClock = std::chrono::steady_clock;

struct Runner {
  std::unique_ptr<Connection> connection;
  RaceClock::time_point moved = RaceClock::now();
};

/// A node's refusal is not the cluster's: it may have an old program, or an old file.
Miss::Kind kind_of_miss(const Failure& failure) {
  if (failure.kind() == FailureKind::refused) return Miss::Kind::full;
  if (!is_unreachable(failure)) return Miss::Kind::unwilling;
  return is_refusal(failure) ? Miss::Kind::absent : Miss::Kind::silent;
}

/// Returns why the runner is out, if it is.
std::optional<Miss> advance(Runner& runner, Duration silence, bool& greeted) {
  Connection& connection = *runner.connection;
  try {
    greeted = connection.greet();
  } catch (const Failure& failure) {
    return Miss{connection.address(), kind_of_miss(failure), failure.what()};
  }
  if (greeted || RaceClock::now() - runner.moved <= silence) return std::nullopt;
  const char* what = connection.awaited().fd < 0 ? "no answer to the lookup" : "no answer";
  return Miss{connection.address(), Miss::Kind::silent,
              fmt::format("{} for {:.3g} s", what, seconds(silence))};
}

void wait_for_any(std::list<Runner>& runners) {
  constexpr int between_looks_at_a_lookup = 2;
  std::vector<pollfd> awaited;
  for (const Runner& runner : runners) awaited.push_back(runner.connection->awaited());
  const bool looking_up = std::ranges::count(awaited, -1, &pollfd::fd) > 0;
  ::poll(awaited.data(), awaited.size(),
         looking_up ? between_looks_at_a_lookup : Connection::between_checks.count());
  auto polled = awaited.begin();
  for (Runner& runner : runners) {
    if (polled++->revents != 0) runner.moved = RaceClock::now();
  }
}

}  // namespace

std::unique_ptr<Connection> Race::run(std::span<const std::string> addresses,
                                      std::vector<Miss>& missed) const {
  constexpr std::chrono::milliseconds between_waves(250);
  std::list<Runner> runners;
  std::size_t at_once = 1;
  for (auto next_wave = RaceClock::now() + head_start; !addresses.empty() || !runners.empty();) {
    if (RaceClock::now() >= next_wave && !addresses.empty()) {
      at_once = 2 * at_once + 1;
      next_wave = RaceClock::now() + between_waves;
    }
    for (; runners.size() < at_once && !addresses.empty(); addresses = addresses.subspan(1)) {
      runners.push_back({dial(addresses.front())});
    }
    const std::size_t misses = missed.size();
    for (auto runner = runners.begin(); runner != runners.end();) {
      bool greeted = false;
      const std::optional<Miss> miss = advance(*runner, silence, greeted);
      if (greeted) {
        std::for_each(runners.begin(), runner, [&](const Runner& slower) {
          missed.push_back({slower.connection->address(), Miss::Kind::silent, "it is slow"});
        });
        return std::move(runner->connection);
      }
      if (miss) missed.push_back(*miss);
      runner = miss ? runners.erase(runner) : std::next(runner);
    }
    if (missed.size() > misses) continue;
    wait_for_any(runners);
    if (interrupted && interrupted()) throw Interrupted();
  }
  return nullptr;
}

}  // namespace adhex::os
