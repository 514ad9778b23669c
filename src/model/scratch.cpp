#include "model/scratch.hpp"

#include <algorithm>
#include <array>
#include <mutex>
#include <thread>
#include <tuple>
#include <vector>

#include "base/fork.hpp"

namespace adhex::model {
namespace {

double* at_least(Pages& pages, std::size_t count) {
  if (pages.size() < count) {
    pages = {};
    pages = Pages::for_overwrite(count + count / 2);  // A band grows.
  }
  return pages.data();
}

/// The scratch of one use that nobody has at present.
class Shelf {
 public:
  static Shelf& of(Scratch use) {
    // Threads may still run rounds while the process ends.
    static auto& all = *new std::array<Shelf, static_cast<int>(Scratch::count)>;
    return all[static_cast<int>(use)];
  }

  /// One that is large enough if there is any, and at best the one that is in this thread's cache.
  Pages take(std::size_t count) {
    const std::lock_guard lock(mutex_);
    const auto best = std::ranges::min_element(idle_, {}, [&](const Idle& one) {
      return std::tuple(one.pages.size() < count, one.user != std::this_thread::get_id(),
                        one.pages.size());
    });
    if (best == idle_.end()) return {};
    Pages pages = std::move(best->pages);
    idle_.erase(best);
    return pages;
  }

  void put(Pages pages) {
    const std::lock_guard lock(mutex_);
    idle_.push_back({std::move(pages), std::this_thread::get_id()});
  }

 private:
  struct Idle {
    Pages pages;
    std::thread::id user;
  };

  ForkSafeMutex mutex_;
  std::vector<Idle> idle_;
};

Pages& held_by_thread(Scratch use) {
  thread_local std::array<Pages, static_cast<int>(Scratch::count)> held;
  return held[static_cast<int>(use)];
}

}  // namespace

double* scratch(Scratch use, std::size_t count) { return at_least(held_by_thread(use), count); }

double* LentScratch::borrow(std::size_t count, bool keeps) {
  constexpr std::size_t small = (256 << 10) / sizeof(double);  // It is not worth a lock.
  keeps_ = keeps || count <= small;
  if (keeps_) pages_ = std::exchange(held_by_thread(use_), {});
  if (pages_.size() == 0) pages_ = Shelf::of(use_).take(count);
  return at_least(pages_, count);
}

LentScratch::~LentScratch() {
  if (pages_.size() == 0) return;
  if (keeps_ && held_by_thread(use_).size() == 0) {
    held_by_thread(use_) = std::move(pages_);
  } else {
    Shelf::of(use_).put(std::move(pages_));
  }
}

}  // namespace adhex::model
