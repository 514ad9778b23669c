#include "worker/standby.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.hpp"
#include "base/sizes.hpp"

namespace adhex::worker {
namespace {

constexpr std::uint64_t bytes_per_task = 32 << 20;
constexpr std::uint64_t bytes_per_page = 4096;
constexpr double bytes_per_second = 1e9;

}  // namespace

/// It belongs to the task, while there is one.
struct WarmMemory::Held {
  ~Held() { Pages::give_to_reserve(std::move(pages)); }

  /// What it is to touch may be all that the node has. An earlier Held's last task, or the last
  /// job's, may free theirs at any time.
  void touch_next(const KeepWarm& wanted) {
    release_spare_memory();
    const bool in_pages = touched < wanted.page_bytes;
    const std::uint64_t end = wanted.page_bytes + (in_pages ? 0 : wanted.heap_bytes);
    const std::uint64_t size = std::min(bytes_per_task, end - touched);
    if (in_pages && touched == 0) pages = Pages::for_overwrite(end / sizeof(double) + 1);
    volatile char* first =
        in_pages ? reinterpret_cast<char*>(pages.data()) + touched
                 : heap.emplace_back(std::make_unique_for_overwrite<char[]>(size)).get();
    for (std::uint64_t at = 0; at < size; at += bytes_per_page) first[at] = 0;
    touched += size;
  }

  Pages pages;
  std::vector<std::unique_ptr<char[]>> heap;
  std::uint64_t touched = 0;
  bool refused = false;
};

WarmMemory::WarmMemory(Host& host, const KeepWarm& wanted)
    : host_(host), wanted_(wanted), began_(host.now()), held_(std::make_shared<Held>()) {
  host.compute({release_spare_memory, lifetime_.bind([this](Duration) { touch_more(); })});
}

void WarmMemory::touch_more() {
  if (held_->refused || held_->touched == wanted_.page_bytes + wanted_.heap_bytes) {
    return spdlog::info("stands by for job {}, and has touched {} in {:.1f} s", wanted_.job,
                        format_bytes(held_->touched), seconds(host_.now() - began_));
  }
  const auto work = [held = held_, wanted = wanted_] {
    try {
      held->touch_next(wanted);
    } catch (const std::bad_alloc&) {
      held->refused = true;
    }
  };
  host_.compute({.work = work,
                 .done = lifetime_.bind([this](Duration) { touch_more(); }),
                 .cost = std::min(bytes_per_task, wanted_.page_bytes) / bytes_per_second});
}

Preloaded::Preloaded(Host& host, ReadAhead& pieces, Preload preload)
    : preload_(std::move(preload)),
      clock_(host, 0),
      local_(host, pieces, preload_.job, preload_.epoch, preload_.setup, clock_, {}, [] {}) {
  const Setup& setup = preload_.setup;
  const int teams = setup.placement.teams(setup.job.problem.blocks.size());
  local_.begin({1, std::vector(teams, sweep::Ops{preload_.load})});
}

bool Preloaded::covers(const Preload& other) const {
  return other.setup.placement.node_of_block == preload_.setup.placement.node_of_block &&
         encode(other.setup.job) == encode(preload_.setup.job);
}

Blocks Preloaded::blocks(const Setup& setup) const {
  return encode(setup.job) == encode(preload_.setup.job) ? local_.blocks() : Blocks();
}

}  // namespace adhex::worker
