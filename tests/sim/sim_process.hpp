// The life of a simulated process: what it asked for dies with it, and waits while it is paused.
#pragma once

#include <cstdint>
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
    } else if (alive_) {
      clock_.actor = name_;
      callback();
    }
  }

  void pause() { paused_ = alive_; }
  void resume() {
    paused_ = false;
    for (Callback& callback : std::exchange(held_, {})) after({}, std::move(callback));
  }
  void kill() {
    alive_ = paused_ = false;
    ++life_;
    held_.clear();
  }
  void start() { alive_ = true; }

 private:
  Clock& clock_;
  std::string_view name_;
  bool alive_ = true;
  bool paused_ = false;
  std::uint64_t life_ = 0;
  std::vector<Callback> held_;
};

}  // namespace adhex::sim
