// How a node's speed in running jobs compares with its fellows', where 1 is as it offered.
#pragma once

#include "protocol/host.hpp"

namespace adhex::control {

/// A finding that a node is slow. A node that is relieved for it is measured no more, so it runs
/// out. It lasts longer each time, or a machine that stays slow would be tried again and again.
class Verdict {
 public:
  bool holds(Duration now) const { return now < until_; }
  void confirm(Duration now);
  void lift() { until_ = {}; }

 private:
  Duration until_{};
  Duration confirmed_{};
  int times_ = 0;
};

class Gauge {
 public:
  void measure(Duration now, double pace);
  /// 1, unless the node is far slower than its fellows.
  double pace(Duration now) const { return slow_.holds(now) ? lately_ : 1; }
  /// Over the last half minute of measures, to a tenth. It only orders nodes that count as equal.
  double usual() const;

 private:
  double lately_ = 1;
  double usual_ = 1;
  Verdict slow_;
};

}  // namespace adhex::control
