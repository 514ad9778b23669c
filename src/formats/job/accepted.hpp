// The doubts that a job's user has weighed. They are in JobFile::accepted, and go on to
// Job::accepted, so that protocol/doubt.hpp can raise one while preparing a job or after its run:
//
//   notes.push_back(raise_doubt(job.accepted, {"units", "a front would cross the tissue in 0.1 ms",
//                                              "Give the spacing in mm"}));
#pragma once

#include "protocol/doubt.hpp"

namespace adhex::formats {

class Entry;

/// The names in the job's key `accept` and in ADHEX_ACCEPT, sorted. An unknown one is bad input.
Accepted read_accepted(const Entry& accept);

/// Those in ADHEX_ACCEPT alone.
Accepted accepted_by_environment();

}  // namespace adhex::formats
