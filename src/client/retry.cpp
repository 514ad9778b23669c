#include "client/retry.hpp"

#include <algorithm>
#include <atomic>
#include <memory>

#include "os/caller.hpp"
#include "os/process.hpp"

namespace adhex::client {

using namespace std::chrono_literals;

void Patience::check() const {
  if (interrupted()) throw os::Interrupted();
  check_hope();
}

std::function<void(const std::string&)> now_and_then(std::function<void(const std::string&)> say) {
  const auto next = std::make_shared<std::atomic<Clock::time_point>>(Clock::now());
  return [next, say = std::move(say)](const std::string& reason) {
    Clock::time_point due = *next;
    if (Clock::now() >= due && next->compare_exchange_strong(due, Clock::now() + 10s)) say(reason);
  };
}

void Retry::after(const std::string& reason) {
  constexpr Duration noticeable = 2s;
  constexpr Duration first_pause = 2ms;
  constexpr int most_doublings = 7;
  if (failures_ == 0) start_ = Clock::now();
  if (patience_.timeout && elapsed() >= *patience_.timeout) {
    fail("gave up after {:g} s: {}", seconds(*patience_.timeout), reason);
  }
  if (elapsed() >= noticeable) patience_.on_delay(reason);
  os::wait_until(patience_.interrupted, first_pause * (1 << std::min(failures_, most_doublings)));
  ++failures_;
  patience_.check();
}

}  // namespace adhex::client
