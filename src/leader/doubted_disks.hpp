// A node says that its pieces have two copies once it finds none that lacks one, which is also true
// of an empty or old disk. So if the first machine restarts before it has said so, its word no
// longer covers what it had. Its disk is in doubt until the leader has found all the jobs' pieces.
#pragma once

#include "leader/dead_nodes.hpp"

namespace adhex::leader {

class DoubtedDisks {
 public:
  explicit DoubtedDisks(DeadNodes::Parts parts);

 private:
  void tick();
  bool all_is_counted() const;

  DeadNodes::Parts context_;
  PieceSearch search_;
  Lifetime lifetime_;
};

/// For `adhex status`.
std::vector<std::string> disk_doubts(const membership::MemberTable& members);

}  // namespace adhex::leader
