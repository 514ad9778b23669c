// That the records lack a job does not show that it was removed, since they may be an old copy. So
// each removal is recorded with its folder's name, until the archive's heads say the same.
#pragma once

#include "archive/cluster/context.hpp"

namespace adhex::archive {

class Removals {
 public:
  explicit Removals(control::Recorder& recorder) : recorder_(recorder) {}

  /// Takes a record of keys::removal.
  void load(const Record& record);
  /// Call it just before the job is removed.
  void add(const control::JobRecord& record);
  void forget_if(const std::function<bool(JobId)>& is_in_heads);
  bool has(const std::string& folder) const;

 private:
  control::Recorder& recorder_;
  std::map<JobId, std::string> folders_;
};

}  // namespace adhex::archive
