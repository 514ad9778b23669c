#include "membership/copy_watch.hpp"

#include <algorithm>

#include "protocol/ring.hpp"

namespace adhex::membership {
namespace {

/// All but the count, which changes with every copy that is made.
auto gist(const store::Shortfall& shortfall) {
  return std::tuple(shortfall.layout, shortfall.pieces > 0, shortfall.without_room > 0,
                    shortfall.stuck_file, shortfall.lapses.count);
}

}  // namespace

CopyReporter::CopyReporter(Host& host, const Joiner& joiner, const HeartbeatTree& tree,
                           const control::LocalServices& services, PassOn pass_on)
    : host_(host),
      joiner_(joiner),
      tree_(tree),
      services_(services),
      pass_on_(std::move(pass_on)),
      trigger_(host, [this] {
        if (tree_.is_filling()) return wake();
        const bool same = sent_in_term_ == tree_.state().leader().term &&
                          gist(services_.shortfall()) == gist(sent_.shortfall);
        if (!same) report(500ms);
      }) {}

/// In a large cluster each node reports less often, so that the leader's work stays the same.
void CopyReporter::wake() { trigger_.pull(20ms + nodes() * 2ms); }

int CopyReporter::nodes() const { return static_cast<int>(tree_.state().nodes().size()); }

/// It may be lost, so it is repeated, ever less often.
void CopyReporter::report(Duration repeat_after) {
  sent_ = {host_.name(), joiner_.incarnation(), sent_.number + 1, services_.shortfall()};
  sent_in_term_ = tree_.state().leader().term;
  if (joiner_.is_member(host_.name())) pass_on_(sent_);
  const Duration longest = sent_.shortfall.pieces > 0 ? 2s : 8s;
  host_.after(std::max<Duration>(repeat_after, nodes() * 10ms),
              lifetime_.bind([=, this, number = sent_.number] {
                if (number == sent_.number) report(std::min(2 * repeat_after, longest));
              }));
}

void CopyWatch::receive(const control::CopyReport& report) {
  const MemberEntry* node = members_.find(report.node);
  if (node == nullptr || node->record.offer.incarnation != report.incarnation) return;
  control::CopyReport& last = reports_[report.node];
  if (last.incarnation == report.incarnation && last.number >= report.number) return;
  last = report;
  summary_.reset();
}

/// A failing disk may never be listed, and its pieces' other holders report them.
const CopyWatch::Summary& CopyWatch::summary() const {
  if (summary_) return *summary_;
  const std::vector<Member> members = members_.members();
  const std::uint64_t present = layout(members);
  Summary& summary = *(summary_ = Summary());
  for (const Member& member : members) {
    if (!members_.answers(member.name)) continue;
    const auto report = reports_.find(member.name);
    if (report == reports_.end() || report->second.incarnation != member.incarnation ||
        report->second.shortfall.layout != present) {
      if (!member.disk_fails) summary.counting.push_back(member.name);
      continue;
    }
    summary.pieces += report->second.shortfall.pieces;
    summary.without_room += report->second.shortfall.without_room;
  }
  return summary;
}

std::string CopyWatch::stuck_file(const NodeName& name) const {
  const auto report = reports_.find(name);
  const bool is_present =
      report != reports_.end() && members_.answers(name) &&
      members_.find(name)->record.offer.incarnation == report->second.incarnation;
  return is_present ? report->second.shortfall.stuck_file : "";
}

std::optional<std::string> CopyWatch::warning() const {
  const Summary& now = summary();
  if (members_.single_machine() || (now.counting.empty() && now.pieces == 0)) return std::nullopt;
  const std::string cause =
      now.counting.empty()
          ? fmt::format("up to {} pieces lack copies", now.pieces)
          : fmt::format("the nodes have changed, and {} is still counting copies", now.counting[0]);
  return cause + ": take no machine or disk away until this warning has gone";
}

std::optional<std::string> CopyWatch::lack_of_room() const {
  if (summary().without_room == 0) return std::nullopt;
  return fmt::format(
      "up to {} pieces have two copies, and no disk has room for a third: remove jobs, or add "
      "disk space",
      summary().without_room);
}

}  // namespace adhex::membership
