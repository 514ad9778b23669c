// Steps that wait for the event thread, which takes a slice of them at a time. Lanes take turns,
// and each keeps its own order.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "protocol/host.hpp"

namespace adhex::control {

class Backlog {
 public:
  explicit Backlog(Host& host) : host_(host) {}

  /// `step` never runs inside this call. It may add more, but not destroy the Backlog.
  void add(Callback step, const std::string& lane = {});
  void clear() { lanes_.clear(); }
  /// A step that is running no longer counts.
  bool empty() const { return lanes_.empty(); }

 private:
  void run_after(Duration delay);
  void run();
  Callback take();

  Host& host_;
  std::map<std::string, std::deque<Callback>> lanes_;
  std::string last_lane_;
  bool due_ = false;
  Lifetime lifetime_;
};

}  // namespace adhex::control
