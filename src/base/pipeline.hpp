// One task's work, cut into stages that idle threads may take over.
//
// Stages start in order, and each may keep behind an earlier one: it follows that stage to a mark
// before it works there, and passes the mark afterwards. So a thread waits only for a stage that is
// already running, and a thread that gets no help runs them one after another and never waits.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/recycling.hpp"

namespace adhex {

class Pipeline {
 public:
  using Clock = std::chrono::steady_clock;
  using Work = std::function<void(Pipeline&, int stage)>;

  /// The threads that stand by for one thread's pipelines.
  class Helpers {
   public:
    virtual ~Helpers() = default;
    /// How many a pipeline that began now could count on.
    virtual int available() = 0;
    /// How many threads the caller's task is worth, itself included, beside the other tasks.
    virtual int deserved() { return 1 + available(); }
    /// All that the node computes with.
    virtual int threads() { return 1 + available(); }
    /// Between these two calls, helpers may take() stages and run_stage() them.
    virtual void offer(Pipeline& pipeline) = 0;
    virtual void withdraw(Pipeline& pipeline) = 0;
  };

  /// These are about the calling thread, which starts without helpers.
  static void set_helpers(Helpers* helpers);
  /// Itself and its available helpers.
  static int runners();
  /// For cuts that cost something. Some of the runners() have work of their own to finish first.
  static int deserved();
  /// Of its node, busy or not.
  static int threads();
  /// The time that helpers have worked on its pipelines so far, less the time that it waited for
  /// them.
  static Clock::duration borrowed();

  /// Returns when all stages have ended. If some throw, it then throws what the first of them
  /// threw.
  static void run(int stages, const Work& work);

  /// Waits until the earlier stage `leader` has passed `mark`, or has ended. A stage has one
  /// follower at most.
  void follow(int stage, int mark, int leader);
  void follow(int stage, int mark) {
    if (stage > 0) follow(stage, mark, stage - 1);
  }
  /// A stage's marks are at least 0, and rise.
  void pass(int stage, int mark);

  int untaken() const;
  /// The next stage that no thread has. The pipeline lives until the taker's run_stage() returns.
  std::optional<int> take();
  void run_stage(int stage);

 private:
  struct alignas(64) Stage {
    std::atomic<int> passed = -1;
    std::atomic<bool> awaited = false;  ///< Whether the next stage may be asleep on `moved`.
    std::condition_variable moved;
    Clock::duration waited{};
    std::exception_ptr failure;
  };

  Pipeline(int stages, const Work& work) : work_(work), stages_(stages) {}
  void finish();

  const Work& work_;
  mutable std::mutex mutex_;
  std::vector<Stage, Recycling<Stage>> stages_;
  std::size_t taken_ = 0;
  std::size_t ended_ = 0;
  std::condition_variable all_ended_;
  Clock::duration worked_{};
};

}  // namespace adhex
