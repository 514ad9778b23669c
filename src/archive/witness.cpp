#include "archive/witness.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "control/timing.hpp"

namespace adhex::archive {
namespace {

/// They are asked at once, so that one which hangs delays little.
constexpr std::size_t most_asked = 8;
constexpr std::size_t most_heard = 16;
constexpr Duration wait_for_dissent = 500ms;
constexpr Duration wait_for_second_machine = 10s;
constexpr Duration between_looks_for_machine = 50ms;

}  // namespace

WitnessSearch::WitnessSearch(Host& host, const membership::MemberTable& members, Dispatch& dispatch,
                             Claim claim, Done done)
    : host_(host),
      members_(members),
      dispatch_(dispatch),
      claim_(std::move(claim)),
      done_(std::move(done)) {
  note(claimed_, claim_.node);
  ask(wait_for_second_machine);
}

/// None, unless they would make two machines.
std::vector<NodeName> WitnessSearch::candidates() const {
  std::vector<NodeName> found;
  std::set<std::string> machines = claimed_.machines;
  for (const auto& [name, node] : members_.nodes()) {
    if (!node.answers() || heard_.contains(name) ||
        claimed_.machines.contains(node.record.offer.machine))
      continue;
    found.push_back(name);
    machines.insert(node.record.offer.machine);
  }
  return machines.size() > 1 ? found : std::vector<NodeName>();
}

/// The leader inside `adhex run` is no member, and may be on any member's machine.
void WitnessSearch::note(Sight& sight, const NodeName& node) const {
  sight.node = node;
  if (const membership::MemberEntry* member = members_.find(node))
    sight.machines.insert(member->record.offer.machine);
}

void WitnessSearch::ask(Duration patience) {
  std::vector<NodeName> nodes = candidates();
  for (; !nodes.empty() && asked_.size() < most_asked; nodes.pop_back()) {
    nodes.back().swap(nodes[host_.random() % nodes.size()]);
    const NodeName& node = nodes.back();
    asked_[node] = dispatch_.send(node, {.place = claim_.place, .work = encode(Work(List()))},
                                  std::bind_front(&WitnessSearch::hear, this, node));
  }
  if (!asked_.empty()) return;
  if (patience <= Duration()) return end();
  host_.after(between_looks_for_machine,
              lifetime_.bind([this, patience] { ask(patience - between_looks_for_machine); }));
}

void WitnessSearch::hear(const NodeName& node, const std::optional<ErrandResult>& result) {
  if (result && result->error) {
    objection_ = fmt::format("{}: {}", node, result->error->reason);
  } else if (result &&
             std::ranges::find_first_of(result->names, claim_.names) != result->names.end()) {
    note(claimed_, node);
    if (claimed_.machines.size() > 1)
      host_.after(wait_for_dissent, lifetime_.bind([this] { end(); }));
  } else if (result) {
    objection_ = node + " sees other files there";
    dissenters_.push_back(node);
    if (!result->names.empty()) note(others_[std::ranges::min(result->names)], node);
  }
  asked_.erase(node);
  heard_.insert(node);
  if (!asked_.empty()) return;
  claimed_.machines.size() > 1 || heard_.size() >= most_heard ? end() : ask({});
}

void WitnessSearch::end() {
  if (!done_) return;
  const bool has_witness = claimed_.machines.size() > 1;
  asked_.clear();
  Verdict verdict;
  if (!has_witness && objection_.empty()) {
    verdict.error = {ArchiveError::Kind::cluster,
                     fmt::format("no machine answers that could confirm what {} sees in {}",
                                 claim_.node, claim_.place.location)};
  } else if (!has_witness) {
    verdict.error = {
        ArchiveError::Kind::unusable,
        fmt::format("no other machine sees what {} sees in {}; do all nodes share the folder? {}",
                    claim_.node, claim_.place.location, objection_)};
    if (!dissenters_.empty()) verdict.dissenter = dissenters_[host_.random() % dissenters_.size()];
  }
  const auto rival = std::ranges::find_if(
      others_, [](const auto& other) { return other.second.machines.size() > 1; });
  if (rival != others_.end() && has_witness) {
    verdict = {
        ArchiveError{.reason = fmt::format(
                         "{} and {} see different files in {}; do all nodes share the folder?",
                         claim_.node, rival->second.node, claim_.place.location)},
        rival->second.node};
  }
  std::exchange(done_, {})(verdict);
}

}  // namespace adhex::archive
