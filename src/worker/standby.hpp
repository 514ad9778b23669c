// What a node does for a job before it is given blocks, so that a recovery waits less for it.
#pragma once

#include "base/pages.hpp"
#include "worker/local_blocks.hpp"

namespace adhex::worker {

/// Touches memory in small tasks. Once it is destroyed, blocks get that memory before any other.
class WarmMemory {
 public:
  WarmMemory(Host& host, const KeepWarm& wanted);

  const KeepWarm& wanted() const { return wanted_; }

 private:
  struct Held;
  void touch_more();

  Host& host_;
  KeepWarm wanted_;
  Duration began_;
  std::shared_ptr<Held> held_;
  Lifetime lifetime_;
};

/// Blocks that load their inputs while the leader is still judging the node that has them.
class Preloaded {
 public:
  Preloaded(Host& host, ReadAhead& pieces, Preload preload);

  /// Whether it has the same blocks of the same job.
  bool covers(const Preload& other) const;
  /// For the epoch that has `setup`.
  Blocks blocks(const Setup& setup) const;

 private:
  Preload preload_;
  timeline::JobClock clock_;  ///< No timeline has its time.
  LocalBlocks local_;
};

}  // namespace adhex::worker
