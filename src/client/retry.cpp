#include "client/retry.hpp"

#include <algorithm>

#include "os/caller.hpp"
#include "os/process.hpp"

namespace adhex::client {

using namespace std::chrono_literals;

void Patience::check() const {
  if (interrupted()) throw os::Interrupted();
  check_hope();
}

void Retry::after(const std::string& reason) {
  constexpr Duration noticeable = 2s;
  constexpr Duration first_pause = 2ms;
  constexpr int most_doublings = 7;
  if (patience_.timeout && elapsed() >= *patience_.timeout) {
    fail("gave up after {:g} s: {}", seconds(*patience_.timeout), reason);
  }
  if (elapsed() >= noticeable) patience_.on_delay(reason);
  os::wait_until(patience_.interrupted, first_pause * (1 << std::min(failures_, most_doublings)));
  ++failures_;
  patience_.check();
}

}  // namespace adhex::client
