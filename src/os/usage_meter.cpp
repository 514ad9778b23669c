#include "os/usage_meter.hpp"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/polling.hpp"

namespace adhex::os {
namespace {

/// The files in /proc cost more than the clocks, and count in hundredths of a second.
constexpr std::chrono::milliseconds files_period(90);

double seconds_in(const timeval& time) {
  return static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_usec);
}

/// The seconds for which a thread has been ready to run, and has not had a core.
std::optional<double> run_delay_of(pid_t thread) {
  std::ifstream file(fmt::format("/proc/self/task/{}/schedstat", thread));
  std::uint64_t running = 0;
  std::uint64_t delayed = 0;
  if (!(file >> running >> delayed)) return std::nullopt;
  return 1e-9 * static_cast<double>(delayed);
}

}  // namespace

void UsageMeter::add_compute_thread() {
  Thread thread{::gettid()};
  if (::pthread_getcpuclockid(::pthread_self(), &thread.clock) != 0) return;
  const std::lock_guard lock(mutex_);
  threads_.push_back(thread);
}

/// Some figures are differences of counts that are not read at one instant. They must never fall.
Usage UsageMeter::read() {
  const auto now = std::chrono::steady_clock::now();
  const bool reads_files = now - files_read_ >= files_period;
  double delayed = 0;
  double pool = 0;
  {
    const std::lock_guard lock(mutex_);
    for (Thread& thread : threads_) {
      if (reads_files) thread.delayed = run_delay_of(thread.id).value_or(thread.delayed);
      delayed += thread.delayed;
    }
    for (Thread& thread : threads_) {
      thread.running = processor_seconds(thread.clock).value_or(thread.running);
      pool += thread.running;
    }
  }
  const double process = processor_seconds(CLOCK_PROCESS_CPUTIME_ID).value_or(0);
  rusage own{};
  ::getrusage(RUSAGE_THREAD, &own);
  last_.event_own = seconds_in(own.ru_utime);
  last_.event_system = seconds_in(own.ru_stime);
  last_.background =
      std::max(last_.background, process - pool - last_.event_own - last_.event_system);
  const Polled polled = polled_so_far();
  // A thread that only keeps its core awake counts as asleep.
  last_.pool = std::max(last_.pool, pool - polled.awake);
  last_.polling = std::max(last_.polling, polled.running - polled.awake);
  if (!reads_files) return last_;
  // A thread that polls gives its core away, and has nothing to do meanwhile.
  last_.run_delay = std::max(last_.run_delay, delayed - (polled.elapsed - polled.running));
  files_read_ = now;
  read_cores(process);
  return last_;
}

/// Of the cores that the process may use. See proc_stat(5).
void UsageMeter::read_cores(double own_seconds) {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) return;
  std::ifstream file("/proc/stat");
  std::string name;
  std::string rest;
  std::getline(file, rest);  // The sum over all cores.
  std::uint64_t busy = 0;
  std::uint64_t stolen = 0;
  int cores = 0;
  for (; file >> name && name.starts_with("cpu"); std::getline(file, rest)) {
    if (!CPU_ISSET(std::strtoul(name.c_str() + 3, nullptr, 10), &allowed)) continue;
    std::array<std::uint64_t, 8> ticks{};
    for (std::uint64_t& count : ticks) file >> count;
    const auto [user, nice, system, idle, io_wait, irq, soft_irq, steal] = ticks;
    busy += user + nice + system + irq + soft_irq;
    stolen += steal;
    ++cores;
  }
  if (cores == 0) return;
  const auto ticks_per_second = static_cast<double>(::sysconf(_SC_CLK_TCK));
  const double of_others = static_cast<double>(busy) / ticks_per_second - own_seconds;
  const Usage read{.stolen = static_cast<double>(stolen) / ticks_per_second / cores,
                   .other_processes = of_others / cores};
  // Other cores have other counts.
  if (!CPU_EQUAL(&allowed, &allowed_)) {
    allowed_ = allowed;
    offset_ = {.stolen = last_.stolen - read.stolen,
               .other_processes = last_.other_processes - read.other_processes};
  }
  last_.stolen = offset_.stolen + read.stolen;
  last_.other_processes =
      std::max(last_.other_processes, offset_.other_processes + read.other_processes);
}

}  // namespace adhex::os
