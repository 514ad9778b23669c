// Finds out which folder each node sees under the archive's path. They differ where a mount is
// missing, and nothing that a node can read says from which the operator would restore. So none is
// chosen: each is *kept* up to date, and a job counts as archived once all of them have it.
//
// A folder is known by its latest head, and no head is written twice. After each look at the heads,
// the folder's *viewers* list it too, so a copy is told from its original at the next head. A node
// stays a viewer until it lists another folder or is forgotten, and the records keep that. So a
// folder whose viewers are silent, or have lost their mounts, is still waited for.
//
// Not kept is a folder that only one machine has seen, unless it has this cluster's jobs. Nor is
// another cluster's, if machines share one that has this cluster's jobs.
#pragma once

#include <list>

#include "archive/cluster/cluster_folder.hpp"

namespace adhex::archive {

class Survey {
 public:
  Survey(const ClusterContext& context, const Removals& removals, std::uint64_t term);

  /// Call it several times a second.
  void look();

  /// Those that have been known for longest come first. A bucket is one folder.
  std::vector<std::shared_ptr<ClusterFolder>> kept() const;
  /// Whether a new leader's first answers are still to come. It waits only briefly.
  bool is_beginning() const;
  /// An error unless a kept folder is known to be on no one machine's own disk.
  std::optional<ArchiveError> unshared() const;
  /// Why the kept folders may not be the archive, if that is so.
  std::optional<ArchiveError> doubt() const;
  /// No job counts as archived meanwhile, since that listing may be a copy's.
  bool has_put_off_a_listing() const;
  /// For the user, if nodes see different folders.
  std::optional<std::string> difference() const;
  /// Likewise if a node can't list the archive, and another has done so since it first failed.
  std::optional<std::string> blind_node() const;

 private:
  struct Sight {
    std::shared_ptr<ClusterFolder> folder;
    std::set<NodeName> viewers;
    bool has_head = false;     ///< Folders without one can't be told apart, and share a Sight.
    bool is_recorded = false;  ///< By an earlier leader, or by a restore.
    bool was_shared = false;
    bool has_our_jobs = false;
    bool is_of_other_life = false;
  };
  struct Listing {
    std::vector<std::string> names;
    Duration asked{};
  };
  struct Lapse {
    Duration since{};
    std::string reason;
  };
  struct Inquiry {
    std::optional<Lapse> lapse;  ///< Unless its last answer was a listing.
    std::optional<Listing> put_off;
    std::shared_ptr<void> errand;
    Duration due{};
    HeadName latest;           ///< In its last listing.
    bool is_answered = false;  ///< Ever, even if with an error.
  };
  Sight& add(const std::optional<HeadName>& head);
  void ask_those_due();
  void hear(const NodeName& node, Duration asked, const std::optional<ErrandResult>& result);
  bool should_put_off(const Listing& listing) const;
  /// Says whether its folder is kept.
  bool take(const NodeName& node, const Listing& listing);
  void release_if_emptied(const NodeName& node);
  Sight& sight_of(const std::vector<HeadName>& heads, Duration asked);
  void split_if_copy(const Sight& known, Sight& found, const std::vector<HeadName>& heads);
  void add_viewer(Sight& sight, const NodeName& node, const std::vector<std::string>& names);
  void after_look(const ClusterFolder& folder);
  void record() const;
  bool has_witness(const Sight& sight) const;
  bool is_shared(const Sight& sight) const;
  bool is_kept(const Sight& sight) const;
  std::vector<NodeName> one_viewer_of_each() const;
  bool has_heard(const NodeName& node) const;
  /// Records that name no folder don't say who has seen one, so all nodes must be heard first.
  std::optional<NodeName> unheard() const;

  const ClusterContext& context_;
  const Removals& removals_;
  HeadName last_head_;
  Duration beginning_until_;
  bool needs_all_nodes_ = false;
  std::list<Sight> sights_;
  std::map<NodeName, Inquiry> inquiries_;
  std::optional<ArchiveError> last_error_;
  Duration last_listed_{};  ///< By any node.
};

}  // namespace adhex::archive
