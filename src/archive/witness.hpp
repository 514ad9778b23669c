// Finds out whether a second machine sees the folder that one node sees. If none does, it may be on
// that node's own disk, and would go with the machine.
//
// Several machines may share a wrong folder too. So no other that is seen may stand against it.
#pragma once

#include <set>

#include "archive/dispatch.hpp"

namespace adhex::archive {

class WitnessSearch {
 public:
  /// `node` has listed `names`, and another folder would have none of them.
  struct Claim {
    NodeName node;
    Place place;
    std::vector<std::string> names;
    /// Whether a name shows that this cluster has lately used its folder. It may be empty.
    std::function<bool(const std::string&)> is_recent;
  };
  struct Verdict {
    std::optional<ArchiveError> error;  ///< Unless there is a witness.
    std::optional<NodeName> dissenter;  ///< With an error, any node that sees another folder.
  };
  using Done = std::function<void(const Verdict&)>;
  /// It starts at once. `done` runs later, and may destroy it.
  WitnessSearch(Host& host, const membership::MemberTable& members, Dispatch& dispatch, Claim claim,
                Done done);

 private:
  /// A folder that some nodes see.
  struct Sight {
    enum class Has : std::uint8_t { no_jobs, jobs, recent_jobs };
    Has has = Has::no_jobs;
    std::set<std::string> machines;
    NodeName node;  ///< One of them.

    bool stands_against(const Sight& claimed) const;
  };
  std::vector<NodeName> candidates() const;
  void ask(Duration patience);
  void hear(const NodeName& node, const std::optional<ErrandResult>& result);
  void note(Sight& sight, const NodeName& node, const std::vector<std::string>& names) const;
  void end();

  Host& host_;
  const membership::MemberTable& members_;
  Dispatch& dispatch_;
  Claim claim_;
  Done done_;
  std::map<NodeName, std::shared_ptr<void>> asked_;
  std::set<NodeName> heard_;
  Sight claimed_;
  std::map<std::string, Sight> others_;  ///< By their first names. Empty ones are left out.
  std::vector<NodeName> dissenters_;
  std::string objection_;  ///< The last node's that has answered.
  Lifetime lifetime_;
};

}  // namespace adhex::archive
