// Finds out whether a second machine sees the folder that one node sees. If none does, it may be on
// that node's own disk, and would go with the machine.
//
// Several machines may share a wrong folder too, so machines are never counted. A folder with the
// recorded head outweighs one without, and then one with jobs outweighs one without. If two are of
// equal weight, neither counts if each has a witness, and one with an earlier head never does.
#pragma once

#include <set>

#include "archive/dispatch.hpp"

namespace adhex::archive {

class WitnessSearch {
 public:
  using HeadNumber = std::pair<std::uint64_t, std::uint64_t>;  ///< Its term and serial.
  /// `node` has listed `names`, and another folder would have none of them.
  struct Claim {
    Place place;
    std::vector<std::string> names;
    /// For a lasting cluster's folder: a listing's last head of the recorded term, or zeros. All
    /// machines are then asked, and otherwise only a few.
    std::function<HeadNumber(const std::vector<std::string>&)> recorded_head;
    HeadNumber own_head;  ///< That, of the listing of `node`.
    NodeName node;
  };
  struct Verdict {
    std::optional<ArchiveError> error;  ///< Unless there is a witness.
    std::optional<NodeName> dissenter;  ///< With an error, any node that sees another folder.
    std::set<std::string> heard;        ///< The machines that have listed a folder there.
  };
  using Done = std::function<void(const Verdict&)>;
  /// It starts at once. `done` runs later, and may destroy it.
  WitnessSearch(Host& host, const membership::MemberTable& members, Dispatch& dispatch, Claim claim,
                Done done);

 private:
  /// A folder that some nodes see.
  struct Sight {
    HeadNumber head;
    bool has_jobs = false;
    std::set<std::string> machines;
    NodeName node;  ///< One of them.

    bool stands_against(const Sight& claimed) const;
  };
  std::vector<NodeName> candidates() const;
  void ask(Duration patience);
  bool agrees(const std::vector<std::string>& names) const;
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
  std::set<std::string> answered_;  ///< As Verdict::heard.
  Sight claimed_;
  std::map<std::string, Sight> others_;  ///< By their first names. Empty ones are left out.
  std::vector<NodeName> dissenters_;
  std::string objection_;  ///< The last node's that has answered.
  Lifetime lifetime_;
};

}  // namespace adhex::archive
