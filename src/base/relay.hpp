// One task's work, cut into legs that idle threads may take over.
//
// Legs start in order, and each keeps behind the one before it: it follows that leg to a mark
// before it works there, and passes the mark afterwards. So a thread waits only for a leg that is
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

namespace adhex {

class Relay {
 public:
  using Clock = std::chrono::steady_clock;
  using Work = std::function<void(Relay&, int leg)>;

  /// The threads that stand by for one thread's relays.
  class Helpers {
   public:
    virtual ~Helpers() = default;
    /// How many a relay that began now could count on.
    virtual int available() = 0;
    /// Between these two calls, helpers may take() legs and run_leg() them.
    virtual void offer(Relay& relay) = 0;
    virtual void withdraw(Relay& relay) = 0;
  };

  /// These three are about the calling thread, which starts without helpers.
  static void set_helpers(Helpers* helpers);
  /// Itself and its available helpers.
  static int runners();
  /// The time that helpers have worked on its relays so far, less the time that it waited for them.
  static Clock::duration borrowed();

  /// Returns when all legs have ended. If some throw, it then throws what the first of them threw.
  static void run(int legs, const Work& work);

  /// Waits until the leg before `leg` has passed `mark`, or has ended.
  void follow(int leg, int mark);
  /// A leg's marks are at least 0, and rise.
  void pass(int leg, int mark);

  int untaken() const;
  /// The next leg that no thread has. The relay lives until the taker's run_leg() returns.
  std::optional<int> take();
  void run_leg(int leg);

 private:
  struct alignas(64) Leg {
    std::atomic<int> passed = -1;
    std::condition_variable moved;
    Clock::duration waited{};
    std::exception_ptr failure;
  };

  Relay(int legs, const Work& work) : work_(work), legs_(legs) {}
  void finish();

  const Work& work_;
  mutable std::mutex mutex_;
  std::vector<Leg> legs_;
  std::size_t taken_ = 0;
  std::size_t ended_ = 0;
  std::condition_variable all_ended_;
  Clock::duration worked_{};
};

}  // namespace adhex
