// Tells the node's log where a recovery's time went, and what an epoch's saves took.
#pragma once

#include <optional>
#include <string>

#include "protocol/orders.hpp"

namespace adhex::recovery {

class EpochLog {
 public:
  /// `assignment` must outlive it.
  EpochLog(const Assignment& assignment, Duration now);
  EpochLog(const EpochLog&) = delete;
  EpochLog& operator=(const EpochLog&) = delete;
  ~EpochLog();

  void stage_ended(Duration now, const Stage& stage);
  /// The slowest block has come to `position`.
  void follow(Duration now, const Position& position);
  /// A save was recorded `now`. These are the seconds for which it was written, and recorded.
  void saved(Duration now, double writing, double recording);

 private:
  void mark(Duration now, std::string_view phase);

  const Assignment& assignment_;
  Duration began_;
  bool recovering_;
  bool moving_ = false;
  std::string phases_;

  int saves_ = 0;
  Duration last_save_;
  Duration longest_gap_{};
  double writing_ = 0;
  double recording_ = 0;
};

}  // namespace adhex::recovery
