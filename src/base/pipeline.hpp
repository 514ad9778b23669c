// One task's work, cut into stages that other threads may take: see crew.hpp.
//
// A stage is a row of steps, and may depend on earlier stages. Where its next step isn't clear, no
// thread waits for that: the stage is put down, and any thread takes it up later. So a thread that
// stalls holds only its own stage, and what depends on that.
#pragma once

#include <array>
#include <atomic>
#include <exception>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/recycling.hpp"

namespace adhex {

/// It knows which steps may run. Its user holds a lock, but for what a stage's runner may call.
class Pipeline {
 public:
  struct Stage {
    int steps = 1;
    /// An earlier stage of as many steps, which must take each of them first.
    std::optional<int> leader;
    /// It is taken up only this many steps behind the leader, or it would soon be put down again.
    int head_start = 1;
    /// Earlier stages that must have ended.
    std::array<std::optional<int>, 2> after;
  };
  /// A stage's steps may run on different threads, so none leaves anything in a thread's memory.
  using Work = std::function<void(int stage, int step)>;

  explicit Pipeline(std::span<const Stage> stages);

  struct Survey {
    int ready = 0;  ///< The stages that take() could give.
    int running = 0;
    double share_left = 0;  ///< Of all steps.
  };
  /// It is true until a stage is taken or put down, or until end_step() says otherwise.
  Survey survey();
  /// Needs a stage that is ready. Those that have begun come first, since they hold memory.
  int take();
  /// If it has failed, the later stages are dropped.
  void put_down(int stage, const std::exception_ptr& failure);
  /// What the first stage that failed threw, if any did.
  std::exception_ptr failure() const { return failure_; }

  // These are for the thread that has taken the stage.
  int next_step(int stage) const { return progress_[stage].steps.load(std::memory_order_acquire); }
  bool has_ended(int stage) const { return next_step(stage) == stages_[stage].steps; }
  bool is_clear(int stage) const { return is_behind_leader(stage, 1); }
  /// Says whether a follower has become ready.
  bool end_step(int stage);

 private:
  struct alignas(64) Progress {
    std::atomic<int> steps = 0;
    std::atomic<int> awaited = 0;  ///< The steps after which its follower is ready, or 0.
  };

  bool is_behind_leader(int stage, int by) const;
  bool is_over(int stage) const { return places_[stage] == Place::over; }
  bool is_ready(int stage) const;

  enum class Place : std::uint8_t { untouched, running, put_down, over };

  std::span<const Stage> stages_;
  std::vector<Progress, Recycling<Progress>> progress_;
  std::vector<Place, Recycling<Place>> places_;
  int first_ = 0;  ///< All before it are over.
  int end_;        ///< The first that has failed, or else their number.
  int running_ = 0;
  int all_steps_ = 0;
  int steps_over_ = 0;
  std::exception_ptr failure_;
};

}  // namespace adhex
