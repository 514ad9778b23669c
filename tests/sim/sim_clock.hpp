// Simulated time and chance. Everything in a simulation happens as an event of one Clock and draws
// from one Random, so a seed fixes all of it.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/hash.hpp"
#include "protocol/host.hpp"

namespace adhex::sim {

/// SplitMix64. The standard library's distributions differ between its makers, so none is used.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(mix(seed)) {}

  std::uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  std::size_t below(std::size_t end) { return next() % end; }
  int between(int least, int most) { return least + static_cast<int>(below(most - least + 1)); }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return probability > 0 && fraction() < probability; }
  Duration up_to(Duration most) { return Duration(below(most.count() + 1)); }
  template <class Values>
  const auto& one_of(const Values& values) {
    return values[below(values.size())];
  }

 private:
  std::uint64_t state_;
};

inline Duration from_seconds(double seconds) {
  return Duration(static_cast<Duration::rep>(seconds * 1e6));
}

class Clock {
 public:
  Duration now() const { return now_; }
  /// Events of one time run in the order in which they were added.
  void at(Duration time, Callback event);
  void after(Duration delay, Callback event) { at(now_ + delay, std::move(event)); }

  void run_for(Duration span);
  /// Tests `done` after each event. False if `limit` passed first.
  bool run_until(const std::function<bool()>& done, Duration limit);

  std::uint64_t events() const { return events_; }
  /// The most work that one event has counted: see protocol/work_meter.hpp.
  Duration longest_turn() const { return longest_turn_; }
  /// A hash of the times of all events so far and of all that was noted, to compare two runs by.
  std::uint64_t trace() const { return trace_; }
  void note(std::uint64_t fact) { trace_ = mix(trace_ + fact); }

  std::string_view actor;  ///< Whose event is running, for the log.

 private:
  struct Entry {
    Duration time;
    std::uint64_t number;
    std::size_t slot;
    auto operator<=>(const Entry&) const = default;
  };
  void run_next();

  Duration now_{};
  std::uint64_t added_ = 0;
  std::uint64_t events_ = 0;
  std::uint64_t trace_ = 0;
  Duration longest_turn_{};
  std::vector<Entry> heap_;
  std::vector<Callback> slots_;  ///< Apart from the heap, which then moves only plain numbers.
  std::vector<std::size_t> free_slots_;
};

}  // namespace adhex::sim
