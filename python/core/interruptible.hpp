// Python sees Ctrl-C only on its main thread, and only while that runs Python. So the C++ client
// works on another thread, while the caller's looks for signals without holding the GIL for long.
#pragma once

#include <pybind11/pybind11.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <future>
#include <memory>
#include <optional>

#include "core/gil.hpp"

namespace adhex::python {

/// Ctrl-C for a thread other than the main one: its present or next call is interrupted, once.
class Interrupt {
 public:
  /// On that thread.
  void watch() const { watched() = flag_; }
  void set() const { *flag_ = true; }

  static bool raise_if_set() {
    if (!watched() || !watched()->exchange(false)) return false;
    PyErr_SetNone(PyExc_KeyboardInterrupt);
    return true;
  }

 private:
  using Flag = std::shared_ptr<std::atomic<bool>>;
  static Flag& watched() {
    thread_local Flag flag;
    return flag;
  }
  Flag flag_ = std::make_shared<std::atomic<bool>>(false);
};

/// Returns work(), which must end soon after `interrupt` is set. It is set on a signal or after
/// `timeout` seconds, and the signal's exception or a TimeoutError is raised once `work` has ended.
/// `work` first gets `grace` seconds to end by itself.
template <class Work>
auto interruptibly(std::atomic<bool>& interrupt, std::optional<double> timeout, double grace,
                   Work work) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point start = Clock::now();
  interrupt = false;
  auto result = std::async(std::launch::async, std::move(work));
  const auto seconds = [&] { return std::chrono::duration<double>(Clock::now() - start).count(); };
  std::optional<double> raised_at;
  // A thousand threads that wait for long would otherwise take all of a machine's cores.
  const auto is_ready = [&] {
    const double until_late = timeout.value_or(INFINITY) - seconds();
    const std::chrono::duration<double> pause(
        raised_at ? 0.02 : std::clamp(std::min(seconds() / 10, until_late), 0.02, 0.25));
    return without_gil([&] { return result.wait_for(pause); }) == std::future_status::ready;
  };
  while (!is_ready()) {
    if (!raised_at) {
      const bool late = timeout && seconds() >= *timeout;
      if (late) PyErr_SetString(PyExc_TimeoutError, "the result has not been released yet");
      if (late || PyErr_CheckSignals() != 0 || Interrupt::raise_if_set()) raised_at = seconds();
    }
    interrupt = raised_at && seconds() >= *raised_at + grace;
  }
  if (raised_at) throw pybind11::error_already_set();
  return result.get();
}

}  // namespace adhex::python
