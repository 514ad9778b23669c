// A driver's part: it adds one epoch to the job's timeline.
#pragma once

#include <deque>

#include "protocol/assignment.hpp"
#include "timeline/timeline.hpp"

namespace adhex::timeline {

/// The longest that a node goes between two samples. In a large job that is longer, so that the
/// driver's work stays the same.
Duration sample_period(std::size_t nodes);

class Chronicle {
 public:
  /// Goes on from the assignment's timeline. `assignment` must outlive it.
  Chronicle(const Host& host, const Assignment& assignment);

  /// The timeline's clock.
  double now() const { return start_ + seconds(host_.now() - began_); }

  /// Since the job first had its inputs on its nodes, if it has.
  std::optional<double> job_seconds() const;

  void add(const TimeSample& sample);
  /// The slowest block has come to `position`. Between two passes that tells nothing.
  void follow(const Position& position, bool in_pass = true);
  void loaded();
  void saved(const Position& position);

  /// Whether it is time for another copy(). A large one, or one of a long job, is made less often.
  bool is_copy_due() const { return host_.now() >= next_copy_; }
  TimelineCopy copy();
  /// The same, as the epoch ends: nodes that have stopped reporting count as silent until now.
  TimelineCopy close();

 private:
  struct Member {
    std::optional<std::uint32_t> track;
    double reported = 0;  ///< Up to this time.
    double weight = 0;    ///< Its share of the epoch's threads.
  };

  void add_members();
  void add_events();
  void add(Member& member, double from, double to, const Figures& figures, const Awaited& awaited);

  const Host& host_;
  const Assignment& assignment_;
  Timeline timeline_;
  Duration began_;
  double start_ = 0;
  std::vector<Member> members_;  ///< By their places in the placement.
  /// When each of the latest periods began, for samples that are still to come.
  std::deque<std::pair<double, Period>> recent_;
  Duration next_copy_;
};

}  // namespace adhex::timeline
