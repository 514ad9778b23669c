// Finds out whether a second machine sees the folder that one node sees. If none does, it may be on
// that node's own disk, and would go with the machine.
//
// Several machines may share a wrong folder too, so none counts if two machines see another.
#pragma once

#include <set>

#include "archive/dispatch.hpp"

namespace adhex::archive {

class WitnessSearch {
 public:
  /// `node` has listed `names`, and another folder would have none of them.
  struct Claim {
    Place place;
    std::vector<std::string> names;
    NodeName node;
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
    std::set<std::string> machines;
    NodeName node;  ///< One of them.
  };
  std::vector<NodeName> candidates() const;
  void ask(Duration patience);
  void hear(const NodeName& node, const std::optional<ErrandResult>& result);
  void note(Sight& sight, const NodeName& node) const;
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
