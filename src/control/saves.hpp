// How a job's saves are recorded. A fit's save holds its whole history, and etcd keeps old
// revisions, so whole saves would take room by the square of the iterations. A large save is
// therefore recorded as its difference from the one before, until those add up to a whole one.
#pragma once

#include "control/recorder.hpp"

namespace adhex::control {

class RecordedSaves {
 public:
  /// These take the records in the order of their keys, and return the save so far.
  Progress load_whole(const Record& record);
  Progress load_difference(const Record& record);

  /// Adds to `change` what records `whole`, which is a job's Progress under its key.
  void record(const Record& whole, Change& change);
  void erase(JobId id, Change& change);

 private:
  void erase_differences(JobId id, Change& change);

  Bytes last_;  ///< The value of the last save, whole.
  std::size_t differences_ = 0;
  std::size_t bytes_of_differences_ = 0;
};

}  // namespace adhex::control
