#include "archive/couriers.hpp"

#include "base/codec.hpp"
#include "control/timing.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::archive {
namespace {

constexpr Duration poll_period = 500ms;

}  // namespace

std::vector<NodeName> Couriers::nodes() const {
  std::vector<NodeName> names;
  for (const auto& [name, node] : members_.nodes()) {
    if (node.state() == Member::State::up) names.push_back(name);
  }
  return names;
}

std::shared_ptr<void> Couriers::send_all(std::map<NodeName, Bytes> errands, Done done) {
  const std::uint64_t id = host_.random();
  const auto round = std::make_shared<Round>(Round{.done = std::move(done)});
  rounds_[id] = round;
  for (auto& [node, errand] : errands)
    send_errand(id, node, round->awaited[node] = {std::move(errand)});
  poll_later(id, errands.empty() ? Duration() : poll_period);
  return round;
}

std::shared_ptr<Couriers::Round> Couriers::find(std::uint64_t id) const {
  const auto round = rounds_.find(id);
  return round == rounds_.end() ? nullptr : round->second.lock();
}

void Couriers::send_errand(std::uint64_t id, const NodeName& node, Awaited& awaited) {
  awaited.arrived_by =
      host_.now() + send_large(host_, node, control::ArchiveOrder{id, awaited.errand});
}

void Couriers::poll_later(std::uint64_t id, Duration delay) {
  host_.after(delay, lifetime_.bind([this, id] { poll(id); }));
}

void Couriers::poll(std::uint64_t id) {
  const std::shared_ptr<Round> round = find(id);
  if (!round) {
    rounds_.erase(id);
    return;
  }
  std::vector<NodeName> silent;
  for (auto& [node, awaited] : round->awaited) {
    if (host_.now() >= awaited.arrived_by) ++awaited.unanswered;
    if (awaited.unanswered > errand_silence / poll_period || !members_.answers(node)) {
      silent.push_back(node);
    } else {
      send(host_, node, control::ArchiveOrder{id});
    }
  }
  for (const NodeName& node : silent) {
    round->awaited.erase(node);
    round->results[node].error = {ArchiveError::Kind::cluster, "it does not answer"};
  }
  poll_later(id, poll_period);
  end_if_complete(id, *round);
}

void Couriers::receive(const NodeName& from, const control::ArchiveReply& reply) {
  const std::shared_ptr<Round> round = find(reply.id);
  if (!round || !round->awaited.contains(from)) return;
  Awaited& awaited = round->awaited.at(from);
  if (!reply.has_errand) {
    if (host_.now() >= awaited.arrived_by) send_errand(reply.id, from, awaited);
    return;
  }
  awaited.unanswered = 0;
  if (reply.result.empty()) return;
  count_coding(reply.result);
  round->results[from] = decode<ErrandResult>(reply.result);
  round->awaited.erase(from);
  end_if_complete(reply.id, *round);
}

void Couriers::end_if_complete(std::uint64_t id, Round& round) {
  if (!round.awaited.empty()) return;
  rounds_.erase(id);
  std::optional<ArchiveError> worst;
  for (const auto& [node, result] : round.results) {
    if (!result.error || (worst && worst->kind <= result.error->kind)) continue;
    worst = {result.error->kind, fmt::format("{}: {}", node, result.error->reason)};
  }
  round.done(std::move(round.results), worst);
}

}  // namespace adhex::archive
