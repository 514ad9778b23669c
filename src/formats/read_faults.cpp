#include "formats/read_faults.hpp"

#include <sys/mman.h>

#include <atomic>
#include <csignal>
#include <mutex>

#include "base/fork.hpp"

namespace adhex::formats {
namespace {

constexpr std::uintptr_t page_bytes = 4096;

/// A signal's handler can take no lock, so these form a list that only grows, and are used again.
struct Guarded {
  std::atomic<char*> start = nullptr;  ///< Null while it is free.
  std::atomic<char*> end = nullptr;
  Guarded* next = nullptr;
};

struct Guards {
  std::atomic<Guarded*> first = nullptr;
  std::atomic<std::uint64_t> faults = 0;
  ForkSafeMutex mutex;
  struct sigaction earlier {};
};

Guards& guards() {
  static constinit Guards all;
  return all;
}

void on_bus_error(int number, siginfo_t* info, void* /*context*/) {
  char* const address = static_cast<char*>(info->si_addr);
  for (Guarded* one = guards().first; one != nullptr && info->si_code > 0; one = one->next) {
    const char* const start = one->start;
    char* const end = one->end;
    if (start == nullptr || address < start || address >= end || start != one->start) continue;
    ++guards().faults;
    char* const page = address - (address - start) % page_bytes;
    const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE;
    if (::mmap(page, end - page, PROT_READ, flags, -1, 0) != MAP_FAILED) return;
  }
  ::sigaction(number, &guards().earlier, nullptr);
  static_cast<void>(::raise(number));
}

void install_handler() {
  struct sigaction action {};
  action.sa_sigaction = on_bus_error;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGBUS, &action, &guards().earlier);
}

}  // namespace

std::shared_ptr<const void> guard_reads(char* start, std::uint64_t size) {
  const std::scoped_lock lock(guards().mutex);
  Guarded* one = guards().first;
  if (one == nullptr) install_handler();
  while (one != nullptr && one->start != nullptr) one = one->next;
  if (one == nullptr) guards().first = one = new Guarded{.next = guards().first};
  one->end = start + size;
  one->start = start;
  return {one, [](Guarded* freed) { freed->start = nullptr; }};
}

std::uint64_t count_read_faults() { return guards().faults; }

}  // namespace adhex::formats
