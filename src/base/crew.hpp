// Threads that help with each other's tasks.
//
// A task lays a Pipeline on a desk, and works on it. A thread that has nothing to do takes a stage
// from the desk that needs it most: the one with the most work left for each thread that is on it.
// So does a task's own thread, while its last stages run elsewhere. Each desk has its own lock, and
// looking for work takes none.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <mutex>

#include "base/pipeline.hpp"

namespace adhex {

/// Calls work(part) for each part, on this thread or its crew's, and returns when all have ended.
/// If some throw, it then throws what the first of them threw.
void share_parts(int parts, const std::function<void(int part)>& work);

/// The same for stages that depend on each other. Meanwhile this thread may run the stages of its
/// job's other tasks, so the caller must hold nothing in a thread's own memory. When it
/// returns, any thread can read what the stages have stored past the cache.
void share_stages(std::span<const Pipeline::Stage> stages, const Pipeline::Work& work);

class Crew {
 public:
  using Clock = std::chrono::steady_clock;

  /// The task that a pipeline is part of.
  struct Patron {
    std::uint64_t job = 0;
    double share = 0;  ///< Of its job's recent work, if that is known.
    Clock::duration patience{};
  };

  explicit Crew(int threads);
  virtual ~Crew() = default;

  // These are about the calling thread, which starts without a crew.
  static void join(Crew* crew);
  static void work_for(const Patron& patron);
  static const Patron& patron();
  /// How many threads a pipeline that began now could count on, itself included.
  static int runners();
  /// For cuts that cost something. Some of the runners() have work of their own to finish first.
  static int deserved();
  /// The time that others have worked on its pipelines so far, less the time in which it didn't.
  static Clock::duration borrowed();

  /// Whether any stage is ready.
  bool is_needed() const { return neediest(nullptr).has_value(); }
  /// Runs a stage for as long as its steps are clear, if one is ready. It calls `begins` first.
  void help(const std::function<void(const Patron&)>& begins);
  /// The job's present pipelines get no more help, since a stage of theirs may never end.
  void give_up(std::uint64_t job);

 protected:
  virtual int count_runners() = 0;
  virtual int count_deserved() { return count_runners(); }
  /// So many stages wait for a thread. It is called on a thread that works on their pipeline.
  virtual void call(int /*stages*/) {}

 private:
  friend void share_parts(int parts, const std::function<void(int part)>& work);
  friend void share_stages(std::span<const Pipeline::Stage> stages, const Pipeline::Work& work);

  struct alignas(64) Desk {
    std::atomic<bool> is_taken = false;
    std::atomic<bool> has_ended = false;
    std::mutex mutex;  ///< For the rest.
    std::condition_variable changed;
    Pipeline* pipeline = nullptr;
    const Pipeline::Work* work = nullptr;
    Patron patron;
    bool is_given_up = false;
    Clock::duration worked{};
  };
  /// What threads read of a desk while they look for work.
  struct Notice {
    std::atomic<float> need = 0;  ///< It is 0 unless a stage is ready.
    std::atomic<std::uint32_t> job = 0;
  };

  static void run(std::span<const Pipeline::Stage> stages, const Pipeline::Work& work,
                  bool helps_others);
  std::optional<int> take_desk();
  void see_through(int desk, std::unique_lock<std::mutex>& lock, bool helps_others);
  std::optional<int> neediest(const Patron* of_job) const;
  std::unique_lock<std::mutex> try_to_take(int desk);
  int post(int desk);
  void run_steps(int desk, int stage, const std::atomic<bool>* leaves);
  void run_stage(int desk, std::unique_lock<std::mutex>& lock, const std::atomic<bool>* leaves);

  std::vector<Desk> desks_;
  std::vector<Notice> notices_;
};

}  // namespace adhex
