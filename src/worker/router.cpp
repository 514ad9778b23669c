#include "worker/router.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace adhex::worker {
namespace {

constexpr Duration patience = std::chrono::milliseconds(150);
/// A message that a live peer has sent this often in vain will not come.
constexpr int most_repeats = 2000;

}  // namespace

Bytes encode_ghosts(const GhostPacket& packet) { return encode(packet); }

GhostPacket decode_ghosts(const Bytes& bytes) { return decode<GhostPacket>(bytes); }

Router::Router(Host& host, JobId job, Epoch epoch, const Setup& setup,
               std::function<void(std::size_t)> complete)
    : host_(host), job_(job), epoch_(epoch), setup_(setup), complete_(std::move(complete)) {
  for (std::size_t block = 0; block < setup.placement.node_of_block.size(); ++block) {
    if (setup.placement.of(block) == host.name()) blocks_[block];
  }
}

Router::Lane* Router::find_lane(BlockId block, const halo::Name& name) {
  const auto found = blocks_.find(index_of(block));
  return found == blocks_.end() ? nullptr : &found->second[halo::lane_of(name.occasion.pass)];
}

void Router::send(const NodeName& to, std::variant<Delivery, Query> body) {
  Bytes bytes = encode_ghosts({job_, epoch_, std::move(body)});
  if (to != host_.name()) bytes_sent_ += bytes.size();
  host_.send(to, Channel::ghosts, std::move(bytes));
}

void Router::await(std::size_t block, sweep::Await& await) {
  for (sweep::Transfer* transfer : std::exchange(await.fresh, {})) start(block, *transfer);
  Lane& lane = blocks_.at(block)[await.lane];
  lane.awaited = lane.mailbox.transfer() != nullptr;
  if (!lane.awaited) complete_(block);
}

void Router::start(std::size_t block, sweep::Transfer& transfer) {
  if (transfer.expected.empty()) return;
  Lane& lane = blocks_.at(block)[halo::lane_of(transfer.occasion.pass)];
  lane.since = host_.now();
  lane.repeats = 0;
  lane.mailbox.open(transfer);
  std::map<NodeName, Delivery> remote;
  for (halo::Message& message : std::exchange(transfer.out, {})) {
    const NodeName& node = setup_.placement.of(index_of(message.name.target));
    node == host_.name() ? deliver(std::move(message))
                         : remote[node].messages.push_back(std::move(message));
  }
  for (auto& [node, delivery] : remote) send(node, std::move(delivery));
  finish_transfer(block, lane);
}

void Router::deliver(halo::Message message) {
  const BlockId target = message.name.target;
  Lane* lane = find_lane(target, message.name);
  if (lane == nullptr) return;
  lane->mailbox.accept(std::move(message));
  finish_transfer(index_of(target), *lane);
}

void Router::finish_transfer(std::size_t block, Lane& lane) {
  if (lane.mailbox.complete() && std::exchange(lane.awaited, false)) complete_(block);
}

void Router::hear(const NodeName& from, GhostPacket packet) {
  if (auto* delivery = std::get_if<Delivery>(&packet.body)) {
    for (halo::Message& message : delivery->messages) deliver(std::move(message));
  } else {
    answer(from, std::get<Query>(packet.body));
  }
}

void Router::answer(const NodeName& from, const Query& query) {
  Query reply;
  Delivery again;
  const bool were_sent = query.kind == Query::Kind::these_were_sent;
  for (const halo::Name& name : query.names) {
    Lane* lane = find_lane(were_sent ? name.target : name.source, name);
    if (lane == nullptr) continue;
    if (were_sent && lane->mailbox.lacks(name)) {
      ++lane->repeats;
      reply.names.push_back(name);
    } else if (const halo::Message* message = were_sent ? nullptr : lane->mailbox.find_sent(name)) {
      reply.names.push_back(name);
      again.messages.push_back(*message);
    }
  }
  if (query.kind == Query::Kind::send_again) return send(from, std::move(again));
  reply.kind = were_sent ? Query::Kind::send_again : Query::Kind::these_were_sent;
  if (!were_sent || !reply.names.empty()) send(from, std::move(reply));
}

void Router::chase() {
  std::map<NodeName, Query> queries;
  std::map<NodeName, Duration> overdue;
  for (const auto& [block, lanes] : blocks_) {
    for (const Lane& lane : lanes) {
      if (host_.now() - lane.since < patience) continue;
      for (const halo::Name& name : lane.mailbox.missing()) {
        const NodeName& node = setup_.placement.of(index_of(name.source));
        if (node == host_.name()) continue;
        queries[node].names.push_back(name);
        overdue[node] = overdue_.contains(node) ? overdue_[node] : host_.now();
      }
    }
  }
  overdue_ = std::move(overdue);
  for (auto& [node, query] : queries) send(node, std::move(query));
}

void Router::add_to(Report& report) const {
  report.effort.ghost_bytes += bytes_sent_;
  for (const auto& [node, since] : overdue_) {
    const Duration heard = std::max(since, host_.last_heard(node).value_or(since));
    if (host_.now() - heard > setup_.silence) report.silences.push_back({host_.name(), node});
  }
  for (const auto& [block, lanes] : blocks_) {
    for (const Lane& lane : lanes) {
      const sweep::Transfer* transfer = lane.mailbox.transfer();
      if (transfer == nullptr || lane.repeats < most_repeats) continue;
      report.fault = {
          Fault::Kind::unsound,
          fmt::format("at step {}, a contribution to block {} never arrived",
                      transfer->occasion.step, sweep::id_of(setup_.job.problem, block))};
    }
  }
}

void Router::forgive() { overdue_.clear(); }

}  // namespace adhex::worker
