// Where a job would go, given the other jobs and the links that are cut.
#pragma once

#include <optional>
#include <string>

#include "membership/failure_detector.hpp"
#include "placement/occupancy.hpp"

namespace adhex::placement {

/// Why the job could not run even if it had the cluster to itself, if it could not.
std::optional<std::string> never_fits(const Job& job, const control::Demand& demand,
                                      const Occupancy& occupancy, const Circumstances& past = {});

/// The factor by which a job that has run would compute more by `plan`, for its memory.
double cramping(const Plan& plan, const LiveJob& live, const Occupancy& others);

class Placer {
 public:
  Placer(const membership::FailureDetector& detector, Spread spread)
      : detector_(detector), spread_(spread) {}

  /// A plan on the nodes of `scope` that has no cut pair in it.
  std::optional<Plan> plan(const LiveJob& live, const Occupancy& occupancy,
                           Occupancy::Scope scope) const;
  /// For a large job, on about so many `threads` that no other has taken. It takes more if it would
  /// otherwise recompute much more than on an empty cluster. Nothing if it still would, for want of
  /// a whole unit.
  std::optional<Plan> on_its_own(const LiveJob& live, const Occupancy& others,
                                 double threads) const;
  /// The same on idle nodes, or else on the fewest busy ones, with at most about so many `threads`.
  std::optional<Plan> beside_others(const LiveJob& live, const Occupancy& others,
                                    double threads) const;
  /// For a job whose epoch has ended. After a fault its surviving nodes keep their blocks, if the
  /// lost ones fit anywhere with room to work. A job that was asked to move goes to its
  /// destination, unless by now there is a clearly better() one.
  std::optional<Plan> next(const LiveJob& live, const Occupancy& others, double more) const;
  /// Finds places for the blocks of the nodes that the job can't stay on.
  std::optional<Plan> mend(const LiveJob& live, const Occupancy& others) const;
  /// Nothing if the job can no longer run there.
  std::optional<Plan> at(const Placement& placement, const LiveJob& live,
                         const Occupancy& others) const;
  /// What next() would most likely give, if `lost` went down.
  std::optional<Plan> without(const NodeName& lost, const LiveJob& live,
                              const Occupancy& others) const;
  /// Where a running job would do best. It may take so many `more` of the free threads.
  std::optional<Plan> better(const LiveJob& live, const Occupancy& others, double more) const;

 private:
  enum class Aim : std::uint8_t { speed, all_memory, least_change };
  /// Without those on which the job has failed, or would stall.
  std::vector<Candidate> fit_for(const LiveJob& live, std::vector<Candidate> candidates) const;
  bool has_room_to_work(const std::optional<Plan>& plan, const LiveJob& live,
                        const Occupancy& others) const;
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
