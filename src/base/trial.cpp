#include "base/trial.hpp"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>

#include <chrono>
#include <fstream>
#include <map>
#include <sstream>
#include <thread>
#include <vector>

#include "base/hash.hpp"
#include "base/polling.hpp"

namespace adhex {

Trial& trial() {
  static constinit Trial all;
  return all;
}

void start_trial() {
  const char* path = std::getenv("ADHEX_TRIAL");
  if (path == nullptr) return;
  clockid_t event{};
  pthread_getcpuclockid(pthread_self(), &event);
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &allowed)) continue;
    std::thread([core] {
      cpu_set_t one{};
      CPU_SET(core, &one);
      const sched_param none{};
      if (sched_setaffinity(0, sizeof one, &one) || sched_setscheduler(0, SCHED_IDLE, &none)) return;
      while (true) {
        trial().awake.wait(0);
        while (trial().awake) {}
      }
    }).detach();
  }
  std::thread([path = std::string(path), event] {
    using namespace std::chrono;
    std::ofstream log(path + ".log." + std::to_string(getpid()));
    Trial& t = trial();
    const std::map<std::string, std::pair<std::atomic<int>*, int>> keys{
        {"hold", {&t.hold, t.hold}},    {"bytes", {&t.bytes, t.bytes}},
        {"lazy", {&t.lazy, t.lazy}},    {"more", {&t.more, t.more}},
        {"awake", {&t.awake, t.awake}}, {"poll", {&t.poll, t.poll}},
        {"share", {&t.share, t.share}}, {"save", {&t.save, t.save}},
        {"all", {&t.all, t.all}}, {"pin", {&t.pin, t.pin}}, {"idle", {&t.idle, t.idle}},
        {"relay", {&t.relay, t.relay}}, {"help", {&t.help, t.help}}};
    constexpr long period = 700;
    std::uint64_t last_steps = 0;
    while (true) {
      const long slot =
          duration_cast<milliseconds>(system_clock::now().time_since_epoch()).count() / period + 1;
      std::this_thread::sleep_until(system_clock::time_point(milliseconds(slot * period)));
      std::vector<std::string> variants;
      std::ifstream file(path);
      for (std::string line; std::getline(file, line);) variants.push_back(line);
      if (variants.empty()) variants.emplace_back("none=0");
      for (std::size_t i = variants.size(); i > 1; --i)
        std::swap(variants[i - 1], variants[mix(slot / variants.size() * 64 + i) % i]);
      const std::string& variant = variants[slot % variants.size()];
      for (const auto& [key, of] : keys) {
        const auto at = variant.find(key + "=");
        *of.first = at == std::string::npos ? of.second : std::atoi(&variant[at + key.size() + 1]);
      }
      const bool works = std::exchange(last_steps, t.cell_steps.load()) != t.cell_steps;
      if (!works) t.awake = 0;
      t.awake.notify_all();
      std::string word;
      std::ifstream stat("/proc/stat");
      std::uint64_t ticks[8]{};
      stat >> word;
      for (auto& count : ticks) stat >> count;
      const char* device = std::getenv("ADHEX_TRIAL_DEVICE");
      std::ifstream(std::string("/sys/class/net/") + (device ? device : "lo") +
                    "/statistics/tx_packets") >> word;
      rusage usage{};
      getrusage(RUSAGE_SELF, &usage);
      const double own = processor_seconds(CLOCK_PROCESS_CPUTIME_ID).value_or(0);
      log << slot << ' ' << variant << ' ' << t.tick << ' ' << t.cell_steps << ' ' << t.deliveries
          << ' ' << t.sent << ' ' << t.posts << ' ' << word << ' ' << usage.ru_nvcsw << ' '
          << std::fixed << processor_seconds(event).value_or(0) << ' '
          << (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]) / 100.0 - own << ' '
          << ticks[7] / 100.0 << std::endl;
    }
  }).detach();
}

}  // namespace adhex
