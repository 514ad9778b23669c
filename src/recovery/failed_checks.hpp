// Decides who is at fault when a check of a job's fails: the machine on which it failed, or the
// job.
//
// The machine is only a suspect at first, and the job repeats the work. If that passes without the
// machine, the machine is barred from all jobs. If it keeps failing, the job is refused and no
// machine is barred. All that this needs is in the job's RunRecord, so any leader can go on with
// it.
#pragma once

#include <vector>

#include "control/stored.hpp"
#include "membership/member_table.hpp"

namespace adhex::recovery {

/// Adds the failure to `failed`. Returns true if the work has failed too often to be tried again.
bool note_failure(control::FailedChecks& failed, const Trouble& trouble);

/// Work that passes on a suspect's own machine proves nothing against it, so the suspects whose
/// machines are in `placement` are forgotten.
void forget_suspects_in(const Placement& placement, const membership::MemberTable& members,
                        control::FailedChecks& failed);

/// Whether a job that has made a save at `saved` has done all the work that failed.
bool has_passed(const control::FailedChecks& failed, const Position& saved);

/// The nodes to bar with `suspect`, which are all those of its machine. There are none if too many
/// machines are barred already, since the fault is then more likely in the checks.
std::vector<NodeName> nodes_to_bar(const NodeName& suspect, const membership::MemberTable& members);

}  // namespace adhex::recovery
