#include "base/fork.hpp"

#include <pthread.h>
#include <unistd.h>

#include <set>
#include <shared_mutex>
#include <utility>

namespace adhex {
namespace {

/// It favours readers, so a thread that holds it may wait for another that takes it.
std::shared_mutex*& gate_in_use() {
  static constinit std::shared_mutex first;
  static constinit auto* gate = &first;  // NOLINT(*-avoid-non-const-global-variables)
  return gate;
}

std::shared_mutex& fork_gate() { return *gate_in_use(); }

int& gate_depth() {
  thread_local int depth = 0;
  return depth;
}

void enter_gate() {
  if (gate_depth()++ == 0) fork_gate().lock_shared();
}

void leave_gate() {
  if (--gate_depth() == 0) fork_gate().unlock_shared();
}

struct ParentsDescriptors {
  static ParentsDescriptors& all() {
    const NoFork no_fork;
    static auto* const descriptors = new ParentsDescriptors;
    return *descriptors;
  }
  ForkSafeMutex mutex;
  std::set<int> numbers;
};

/// The next child's gate. Only the holder of the present one uses it.
std::shared_mutex*& spare_gate() {
  static constinit std::shared_mutex* gate = nullptr;  // NOLINT(*-avoid-non-const-global-variables)
  return gate;
}

/// The child allocates nothing, since another thread may have held a lock of a sanitizer's.
void before_fork() {
  ParentsDescriptors::all();
  keep_other_threads_out();
  if (spare_gate() == nullptr) spare_gate() = new std::shared_mutex;
}

void after_fork_in_parent() {
  --gate_depth();
  fork_gate().unlock();
}

void after_fork_in_child() {
  std::set<int>& numbers = ParentsDescriptors::all().numbers;
  for (const int number : numbers) ::close(number);
  numbers.clear();
  --gate_depth();
  // The old one stays locked: its holder is known by a thread id, which has changed.
  gate_in_use() = std::exchange(spare_gate(), nullptr);
}

[[maybe_unused]] const int fork_handlers =
    ::pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child);

}  // namespace

NoFork::NoFork() { enter_gate(); }

NoFork::~NoFork() { leave_gate(); }

void ForkSafeMutex::lock() {
  enter_gate();
  mutex_.lock();
}

void ForkSafeMutex::unlock() {
  mutex_.unlock();
  leave_gate();
}

ParentOnly::ParentOnly(int descriptor) : descriptor_(descriptor) {
  const std::lock_guard lock(ParentsDescriptors::all().mutex);
  ParentsDescriptors::all().numbers.insert(descriptor_);
}

ParentOnly::~ParentOnly() {
  const std::lock_guard lock(ParentsDescriptors::all().mutex);
  ParentsDescriptors::all().numbers.erase(descriptor_);
}

void keep_other_threads_out() {
  fork_gate().lock();
  ++gate_depth();
}

}  // namespace adhex
