// Waiting without sleep, for threads that share a block. A virtual machine may wake a sleeper on
// its waker's core, and the two then take turns there for milliseconds while other cores are idle.
#pragma once

#include <chrono>
#include <mutex>
#include <thread>

namespace adhex {

inline std::chrono::steady_clock::time_point end_of_polling() {
  return std::chrono::steady_clock::now() + std::chrono::milliseconds(3);
}

/// Says whether done() became true in time. Any other thread that wants the core gets it.
bool poll_until(const auto& done, std::chrono::steady_clock::time_point end = end_of_polling()) {
  while (!done()) {
    if (std::chrono::steady_clock::now() >= end) return false;
    std::this_thread::yield();
  }
  return true;
}

inline void lock_by_polling(std::unique_lock<std::mutex>& lock) {
  if (!lock.try_lock() && !poll_until([&] { return lock.try_lock(); })) lock.lock();
}

}  // namespace adhex
