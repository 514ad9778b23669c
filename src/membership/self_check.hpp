// Finds what keeps this node from doing its work. A defect shows in the work itself, and is then
// tested until it has passed, since the node no longer gets such work.
#pragma once

#include "membership/joiner.hpp"
#include "membership/metered_disk.hpp"

namespace adhex::membership {

class SelfCheck {
 public:
  SelfCheck(const control::NodeSettings& settings, const Records& records, const Joiner& joiner,
            MeteredDisk& disk)
      : settings_(settings), records_(records), joiner_(joiner), disk_(disk) {}

  /// Returns the gravest defect. Call it twice a second.
  std::optional<Defect> run();

 private:
  std::optional<Defect> check_disk();
  void test_disk();

  const control::NodeSettings& settings_;
  const Records& records_;
  const Joiner& joiner_;
  MeteredDisk& disk_;
  bool has_run_ = false;
  bool testing_ = false;
  bool cannot_read_ = false;  ///< Not even a test file, so it is not just one bad sector.
  int times_full_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::membership
