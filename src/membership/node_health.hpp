// How a node compares with its fellows. Its pace is its speed in running jobs or in trials, where 1
// is the median node's, for what each has offered.
#pragma once

#include "protocol/host.hpp"

namespace adhex::membership {

/// A finding that a node is slow. A node that is relieved for it is measured no more, so it runs
/// out. It lasts longer each time, or a machine that stays slow would be tried again and again.
class Finding {
 public:
  bool holds(Duration now) const { return now < until_; }
  Duration since() const { return since_; }
  void confirm(Duration now);
  void lift() { until_ = {}; }

 private:
  Duration since_{};
  Duration until_{};
  Duration confirmed_{};
  int times_ = 0;
};

class NodeHealth {
 public:
  /// It is not called slow for having only the `available` part of its threads' time.
  void measure(Duration now, double pace, double available);
  /// A trial is too short to show that a node lags, but it shows whether one still does.
  void take_trial(Duration now, double pace);
  /// Other processes hold its threads to this pace.
  void blame_starving(Duration now, double pace);
  void blame_disk(Duration now) { disk_.confirm(now); }
  void blame_stalls(Duration now) { stalls_.confirm(now); }
  /// The link holds the node's jobs to this pace.
  void blame_link(Duration now, double pace);
  void acquit_link_if_blamed_after(Duration time);

  /// 1, unless the node's threads lag behind its fellows', or its link holds it back.
  double pace(Duration now) const;
  /// 1, unless the node is usually far slower than its fellows, or its link holds it back.
  double lasting_pace(Duration now) const;
  bool has_slow_disk(Duration now) const { return disk_.holds(now); }
  bool starves(Duration now) const { return now < starves_until_; }
  bool stalls(Duration now) const { return stalls_.holds(now); }
  bool is_link_blamed(Duration now) const { return link_.holds(now); }
  bool has_slow_link(Duration now) const { return is_link_blamed(now) && !has_slow_threads(now); }
  /// What is slow, in words that can follow the node's name; empty if nothing is.
  std::string slowness(Duration now) const;
  /// The same, also for threads that lag too little for `status` to mention.
  std::string lag(Duration now) const;
  /// Its pace over the last half minute of measures, to a twentieth. It follows a lasting
  /// change within seconds.
  double usual() const;

 private:
  bool has_slow_threads(Duration now) const;
  void judge_threads(Duration now);
  void restart_usual(double first_guess);
  /// `pace` counts as so many of a job's measures.
  void add_to_usual(double pace, double measures);
  std::string speed_in_words() const;

  double lately_ = 1;
  double available_ = 1;
  double usual_ = 1;
  double measures_ = 0;
  double link_pace_ = 1;
  Duration starves_until_{};
  Finding threads_;
  Finding link_;
  Finding disk_;
  Finding stalls_;
};

}  // namespace adhex::membership
