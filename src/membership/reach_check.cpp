#include "membership/reach_check.hpp"

#include <algorithm>
#include <utility>

#include "protocol/crowd.hpp"

namespace adhex::membership {
namespace {

constexpr int limits_between_looks = 4;
/// So the fewer nodes a leader misses, the longer their links have to heal.
constexpr std::uint32_t worth_an_election = 4;

}  // namespace

ReachCheck::ReachCheck(Host& host, const Records& records, const HeartbeatTree& tree,
                       Duration silence, std::function<void(const NodeName&)> give_way)
    : host_(host), records_(records), tree_(tree), give_way_(std::move(give_way)) {
  host.after(limits_between_looks * silence, lifetime_.bind([this, silence] { tick(silence); }));
}

void ReachCheck::tick(Duration least_silence) {
  const Duration pause = limits_between_looks * std::max(tree_.state().silence(), least_silence);
  host_.after(pause, lifetime_.bind([this, least_silence] { tick(least_silence); }));
  if (leads() || !records_.is_keeper()) return;
  call(true, [this](const Names& of_the_down) {
    if (!is_worth_calling_all(of_the_down)) return;
    call(false, [this](const Names& members) {
      const control::LeaderId& leader = tree_.state().leader();
      send(host_, leader.name,
           control::Reach{leader.term, static_cast<std::uint32_t>(members.size())});
    });
  });
}

/// A node that answers is usually about to join again. In a large cluster, where the call would
/// open a link to every member, it gets until the next look for that.
bool ReachCheck::is_worth_calling_all(const Names& of_the_down) {
  const Names before = std::exchange(down_but_reached_, of_the_down);
  return std::ranges::any_of(of_the_down, [&](const NodeName& node) {
    return !crowd::is_large(tree_.state().nodes().size()) || before.contains(node);
  });
}

void ReachCheck::call(bool only_down, std::function<void(const Names&)> done) {
  const std::uint64_t round = ++rounds_;
  answers_[round];
  for (const control::TreeNode& node : tree_.state().nodes()) {
    const Member::State state = node.member.state;
    if (only_down ? state == Member::State::down : state != Member::State::left)
      send(host_, node.member.name, control::RollCall{round, false, control::padding()});
  }
  host_.after(tree_.state().silence(), lifetime_.bind([this, round, done = std::move(done)] {
    done(answers_.extract(round).mapped());
  }));
}

void ReachCheck::receive(const NodeName& from, const control::RollCall& call) {
  if (!call.is_answer) return send(host_, from, control::RollCall{call.round, true, call.padding});
  if (const auto open = answers_.find(call.round); open != answers_.end())
    open->second.insert(from);
}

void ReachCheck::receive(const NodeName& from, const control::Reach& reach) {
  const auto is_current = [this, term = reach.term] {
    return leads() && tree_.state().leader().term == term;
  };
  if (!is_current()) return;
  call(false, [=, this](const Names& own) {
    if (is_current()) compare(from, reach.members, static_cast<std::uint32_t>(own.size()));
  });
}

void ReachCheck::compare(const NodeName& keeper, std::uint32_t its, std::uint32_t own) {
  const Duration period = limits_between_looks * tree_.state().silence();
  Lead& lead = leads_[keeper];
  const Duration ago = host_.now() - std::exchange(lead.seen, host_.now());
  if (its <= own || ago > 2 * period) lead.members = 0;
  if (its <= own || (lead.members > 0 && ago < period / 2)) return;  // Messages may be repeated.
  const bool is_first = lead.members == 0;
  lead.members += its - own;
  if (is_first || lead.members < worth_an_election) return;
  leads_.clear();
  give_way_(keeper);
}

}  // namespace adhex::membership
