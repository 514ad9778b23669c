// A program that uses the client may fork at any time. Its child has only the forking thread, so a
// lock that another thread held would stay locked for ever. So a fork waits for a quiet moment.
#pragma once

#include <mutex>

namespace adhex {

/// No fork happens while one lives. Hold it round calls into a library that has locks of its own.
/// Never wait meanwhile for the network, or for Python's lock, which the forking thread has.
class NoFork {
 public:
  NoFork();
  ~NoFork();
  NoFork(const NoFork&) = delete;
  NoFork& operator=(const NoFork&) = delete;
};

/// For what a child goes on using. Whoever holds it must keep to the rules of NoFork.
class ForkSafeMutex {
 public:
  void lock();
  void unlock();

 private:
  std::mutex mutex_;
};

/// While it lives, the child of a fork closes this descriptor. It must not use the owner again.
class ParentOnly {
 public:
  explicit ParentOnly(int descriptor);
  ~ParentOnly();
  ParentOnly(const ParentOnly&) = delete;
  ParentOnly& operator=(const ParentOnly&) = delete;

 private:
  int descriptor_;
};

/// For a process that is about to end beside running threads, and to take its libraries down. Waits
/// as a fork does, and from then on any other thread stops for good at its next NoFork.
void keep_other_threads_out();

}  // namespace adhex
