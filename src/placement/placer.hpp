// Where a job would go, given the other jobs and the links that are cut.
#pragma once

#include <optional>
#include <string>

#include "membership/failure_detector.hpp"
#include "placement/occupancy.hpp"

namespace adhex::placement {

/// Why the job could not run even if it had the cluster to itself, if it could not.
std::optional<std::string> never_fits(const Job& job, const control::Demand& demand,
                                      const Occupancy& occupancy);

/// The factor by which a job that has run would compute more by `plan`, for its memory.
double cramping(const Plan& plan, const LiveJob& live, const Occupancy& others);

class Placer {
 public:
  Placer(const membership::FailureDetector& detector, Spread spread)
      : detector_(detector), spread_(spread) {}

  /// A plan on the nodes of `scope` that has no cut pair in it.
  std::optional<Plan> plan(const LiveJob& live, const Occupancy& occupancy,
                           Occupancy::Scope scope) const;
  /// On idle nodes alone if they have at least `entitled` threads, or all that the job can use.
  /// Otherwise on nodes with that many, where it slows others least.
  std::optional<Plan> best(const LiveJob& live, const Occupancy& occupancy, double entitled) const;
  /// On all nodes that are up. If others run or wait, it counts on half of each, the spare too.
  std::optional<Plan> on_all(const LiveJob& live, const Occupancy& occupancy) const;
  /// In the time that other jobs leave unused, on the slackest nodes that have `entitled` threads.
  std::optional<Plan> in_gaps(const LiveJob& live, const Occupancy& occupancy,
                              double entitled) const;
  /// For a job whose epoch has ended. After a fault its surviving nodes keep their blocks, if the
  /// lost ones fit anywhere with room to work. A job that was asked to give way goes to its
  /// destination, unless by now there is a clearly better() one.
  std::optional<Plan> next(const LiveJob& live, const Occupancy& others, double fair) const;
  /// Finds places for the blocks of the nodes that the job can't stay on.
  std::optional<Plan> mend(const LiveJob& live, const Occupancy& others) const;
  /// Nothing if the job can no longer run there.
  std::optional<Plan> at(const Placement& placement, const LiveJob& live,
                         const Occupancy& others) const;
  /// What next() would most likely give, if `lost` went down.
  std::optional<Plan> without(const NodeName& lost, const LiveJob& live,
                              const Occupancy& others) const;
  /// Where a running job would do best. `fair` is a user's fair share of threads.
  std::optional<Plan> better(const LiveJob& live, const Occupancy& others, double fair) const;

 private:
  enum class Aim : std::uint8_t { speed, least_change };
  /// Without those on which the job has failed, or would stall.
  std::vector<Candidate> fit_for(const LiveJob& live, std::vector<Candidate> candidates) const;
  /// With wholly idle `candidates` in the places of the job's nodes that are slow, or no
  /// candidates.
  std::optional<Plan> on_spares(const LiveJob& live, const Occupancy& others,
                                std::vector<Candidate> candidates) const;
  /// Spares take the places of slow nodes, and those that are left give up some blocks.
  std::optional<Plan> relief(const LiveJob& live, const Occupancy& others,
                             const std::vector<Candidate>& candidates) const;
  /// Moves only the blocks of the nodes that are no `candidates`.
  std::optional<Plan> least_change(const LiveJob& live, const Occupancy& others,
                                   const std::vector<Candidate>& candidates) const;
  std::optional<Plan> plan_on(const LiveJob& live, std::vector<Candidate> candidates,
                              Aim aim = Aim::speed) const;

  const membership::FailureDetector& detector_;
  Spread spread_;
};

}  // namespace adhex::placement
