// The life of a simulated process: what it asked for dies with it, and waits while it is paused.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

#include "sim/sim_clock.hpp"

namespace adhex::sim {

class Process {
 public:
  Process(Clock& clock, std::string_view name) : clock_(clock), name_(name) {}

  bool alive() const { return alive_; }
  bool paused() const { return paused_; }

  /// Runs `callback` after `delay`, unless the process has been killed by then.
  void after(Duration delay, Callback callback) {
    if (!alive_) return;
    clock_.after(delay, [this, life = life_, callback = std::move(callback)]() mutable {
      if (life == life_) run(std::move(callback));
    });
  }

  /// Runs `callback` now, or on waking, or never if the process is dead.
  void run(Callback callback) {
    if (paused_) {
      held_.push_back(std::move(callback));
    } else if (alive_ && busy()) {
      queued_.push_back(std::move(callback));
      if (queued_.size() == 1) work_off();
    } else if (alive_) {
      clock_.actor = name_;
      callback();
    }
  }

  /// Takes the event thread for so much longer, and returns when it is free again.
  Duration spend(Duration time) { return busy_until_ = std::max(busy_until_, clock_.now()) + time; }
  bool busy() const { return busy_until_ > clock_.now() || !queued_.empty(); }

  void pause() { paused_ = alive_; }
  void resume() {
    paused_ = false;
    for (Callback& callback : std::exchange(held_, {})) after({}, std::move(callback));
  }
  void kill() {
    alive_ = paused_ = false;
    ++life_;
    held_.clear();
    queued_.clear();
  }
  void start() { alive_ = true; }

 private:
  void work_off() {
    clock_.at(std::max(busy_until_, clock_.now()), [this, life = life_] {
      if (life != life_) return;
      Callback callback = std::move(queued_.front());
      clock_.actor = name_;
      paused_ ? held_.push_back(std::move(callback)) : callback();
      if (life != life_) return;
      queued_.pop_front();
      if (!queued_.empty()) work_off();
    });
  }

  Clock& clock_;
  std::string_view name_;
  bool alive_ = true;
  bool paused_ = false;
  std::uint64_t life_ = 0;
  std::vector<Callback> held_;
  Duration busy_until_{};
  std::deque<Callback> queued_;  ///< Until the event thread is free.
};

}  // namespace adhex::sim
