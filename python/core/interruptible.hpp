// Python sees Ctrl-C only on its main thread, and only while that runs Python. So the C++ client
// works on another thread, while the caller's looks for signals without holding the GIL for long.
#pragma once

#include <pybind11/pybind11.h>

#include <atomic>
#include <chrono>
#include <future>
#include <optional>

namespace adhex::python {

/// Returns work(), which must end soon after `interrupt` is set. It is set on a signal or after
/// `timeout` seconds, and the signal's exception or a TimeoutError is raised once `work` has ended.
template <class Work>
auto interruptibly(std::atomic<bool>& interrupt, std::optional<double> timeout, Work work) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point start = Clock::now();
  interrupt = false;
  auto result = std::async(std::launch::async, std::move(work));
  const auto is_ready = [&] {
    const pybind11::gil_scoped_release release;
    return result.wait_for(std::chrono::milliseconds(20)) == std::future_status::ready;
  };
  while (!is_ready()) {
    if (interrupt) continue;
    const bool late = timeout && Clock::now() - start >= std::chrono::duration<double>(*timeout);
    if (late) PyErr_SetString(PyExc_TimeoutError, "the result has not been released yet");
    interrupt = late || PyErr_CheckSignals() != 0;
  }
  if (interrupt) throw pybind11::error_already_set();
  return result.get();
}

}  // namespace adhex::python
