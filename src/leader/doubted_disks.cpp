#include "leader/doubted_disks.hpp"

#include "protocol/ring.hpp"

namespace adhex::leader {
namespace {

std::vector<NodeName> doubted(const membership::MemberTable& members) {
  std::vector<NodeName> names;
  for (const auto& [name, node] : members.nodes()) {
    if (node.record.disk_in_doubt && !node.record.left) names.push_back(name);
  }
  return names;
}

}  // namespace

DoubtedDisks::DoubtedDisks(DeadNodes::Parts parts)
    : context_(parts), search_(parts.host, parts.services, parts.job_table, parts.results) {
  if (context_.settings.single_machine) lifetime_.repeat(context_.host, 1s, [this] { tick(); });
}

void DoubtedDisks::tick() {
  if (doubted(context_.members).empty() || !all_is_counted()) return;
  search_.begin([this, searched = layout(context_.members.members())](auto lacking) {
    if (searched != layout(context_.members.members()) || !all_is_counted()) return;
    for (const NodeName& name : doubted(context_.members))
      context_.members.judge_disk(name, lacking);
  });
}

/// A piece that is found then has all its copies.
bool DoubtedDisks::all_is_counted() const {
  return !context_.copy_watch.warning() && context_.job_table.unread().empty();
}

std::vector<std::string> disk_doubts(const membership::MemberTable& members) {
  std::vector<std::string> warnings;
  for (const NodeName& name : doubted(members)) {
    const std::optional<JobId> job = members.find(name)->job_without_copy;
    warnings.push_back(
        name + " has had the only copies of pieces, " +
        (job ? fmt::format("and a piece of job {} is not found. Start it with the disk that it "
                           "had, or else remove that job",
                           *job)
             : "so it is not yet known that all are there"));
  }
  return warnings;
}

}  // namespace adhex::leader
