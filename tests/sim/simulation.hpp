// One seed's story: a cluster starts, users submit jobs, faults strike and then heal. Every job
// must give the bits of its undisturbed run, and the cluster must tidy up. See docs/testing.md.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.hpp"

namespace adhex::sim {

struct Scenario {
  std::uint64_t seed = 0;
  int machines = 0;  ///< With 0, the seed picks a few.
  std::string bug;   ///< To plant, once the undisturbed results are known.
  /// A kind of fault, by its name in faults.cpp, that makes up half of any storm that may have it.
  std::string frequent_fault;
  bool moves = false;  ///< Jobs run for long enough to be moved, and keep getting cause to.
  int zones = 0;       ///< With any, storms also take whole zones, and machines leave with notice.
  bool archive = false;  ///< The cluster has one, which fails until the jobs are done.
  /// Nothing fails, but the disks are tight and unequal, and nodes keep being drained.
  bool tight = false;
};

struct Verdict {
  std::string violation;    ///< The first broken promise, or "".
  std::uint64_t trace = 0;  ///< Equal for two runs only if they went alike.
  std::uint64_t events = 0;
  double seconds = 0;  ///< Simulated.
  std::size_t jobs = 0;
  std::size_t faults = 0;
  std::size_t saves = 0;
  std::size_t recoveries = 0;
  std::size_t recoveries_in_reverse = 0;  ///< That went on from a save in the reverse pass.
  /// That went on from a save after a fit's search: in its probes, or its ensemble.
  std::size_t recoveries_in_ending = 0;
  std::size_t widest_job = 0;   ///< In nodes.
  std::size_t team_epochs = 0;  ///< That ran beats side by side.
  std::size_t regroupings = 0;  ///< Epochs with another number of teams than the one before.
  std::size_t resumed = 0;  ///< Blocks that went on from a saved step, within the bound on work.
  std::size_t short_of_room = 0;   ///< Those of them that lacked the memory for the saved schedule.
  std::size_t left_for_later = 0;  ///< Blocks whose saved beat began again, for lack of a team.
  Bytes timeline;                  ///< The largest of any job.
  std::size_t moves = 0;  ///< The recoveries that were moves off a node that drained or was slow.
};

Verdict simulate(const Scenario& scenario);

}  // namespace adhex::sim
