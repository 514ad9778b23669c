#include "worker/post.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace adhex::worker {
namespace {

constexpr Duration patience = std::chrono::milliseconds(150);
/// A parcel that a live peer has sent this often in vain will not come.
constexpr int most_repeats = 2000;

}  // namespace

Bytes encode_ghosts(const GhostMessage& message) { return encode(message); }

GhostMessage decode_ghosts(const Bytes& bytes) { return decode<GhostMessage>(bytes); }

Post::Post(Host& host, JobId job, Epoch epoch, const Setup& setup,
           std::function<void(std::size_t)> complete)
    : host_(host), job_(job), epoch_(epoch), setup_(setup), complete_(std::move(complete)) {
  for (std::size_t block = 0; block < setup.placement.node_of_block.size(); ++block) {
    if (setup.placement.of(block) == host.name()) blocks_[block];
  }
}

Post::Lane* Post::find_lane(BlockId block, const halo::Name& name) {
  const auto found = blocks_.find(index_of(block));
  return found == blocks_.end() ? nullptr : &found->second[halo::lane_of(name.occasion.pass)];
}

void Post::send(const NodeName& to, std::variant<Delivery, Query> body) {
  Bytes message = encode_ghosts({job_, epoch_, std::move(body)});
  if (to != host_.name()) bytes_sent_ += message.size();
  host_.send(to, Channel::ghosts, std::move(message));
}

void Post::swap(std::size_t block, sweep::Swap& swap) {
  for (sweep::Trade* trade : std::exchange(swap.fresh, {})) start(block, *trade);
  Lane& lane = blocks_.at(block)[swap.lane];
  lane.awaited = lane.mailbox.trade() != nullptr;
  if (!lane.awaited) complete_(block);
}

void Post::start(std::size_t block, sweep::Trade& trade) {
  if (trade.expected.empty()) return;
  Lane& lane = blocks_.at(block)[halo::lane_of(trade.occasion.pass)];
  lane.since = host_.now();
  lane.repeats = 0;
  lane.mailbox.open(trade);
  std::map<NodeName, Delivery> remote;
  for (halo::Parcel& parcel : std::exchange(trade.out, {})) {
    const NodeName& node = setup_.placement.of(index_of(parcel.name.target));
    node == host_.name() ? deliver(std::move(parcel))
                         : remote[node].parcels.push_back(std::move(parcel));
  }
  for (auto& [node, delivery] : remote) send(node, std::move(delivery));
  finish_trade(block, lane);
}

void Post::deliver(halo::Parcel parcel) {
  const BlockId target = parcel.name.target;
  Lane* lane = find_lane(target, parcel.name);
  if (lane == nullptr) return;
  lane->mailbox.accept(std::move(parcel));
  finish_trade(index_of(target), *lane);
}

void Post::finish_trade(std::size_t block, Lane& lane) {
  if (lane.mailbox.complete() && std::exchange(lane.awaited, false)) complete_(block);
}

void Post::hear(const NodeName& from, GhostMessage message) {
  if (auto* delivery = std::get_if<Delivery>(&message.body)) {
    for (halo::Parcel& parcel : delivery->parcels) deliver(std::move(parcel));
  } else {
    answer(from, std::get<Query>(message.body));
  }
}

void Post::answer(const NodeName& from, const Query& query) {
  Query reply;
  Delivery again;
  const bool were_sent = query.kind == Query::Kind::these_were_sent;
  for (const halo::Name& name : query.names) {
    Lane* lane = find_lane(were_sent ? name.target : name.source, name);
    if (lane == nullptr) continue;
    if (were_sent && lane->mailbox.lacks(name)) {
      ++lane->repeats;
      reply.names.push_back(name);
    } else if (const halo::Parcel* parcel = were_sent ? nullptr : lane->mailbox.find_sent(name)) {
      reply.names.push_back(name);
      again.parcels.push_back(*parcel);
    }
  }
  if (query.kind == Query::Kind::send_again) return send(from, std::move(again));
  reply.kind = were_sent ? Query::Kind::send_again : Query::Kind::these_were_sent;
  if (!were_sent || !reply.names.empty()) send(from, std::move(reply));
}

void Post::chase() {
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

void Post::add_to(Report& report) const {
  report.effort.ghost_bytes += bytes_sent_;
  for (const auto& [node, since] : overdue_) {
    const Duration heard = std::max(since, host_.last_heard(node).value_or(since));
    if (host_.now() - heard > setup_.silence) report.silences.push_back({host_.name(), node});
  }
  for (const auto& [block, lanes] : blocks_) {
    for (const Lane& lane : lanes) {
      const sweep::Trade* trade = lane.mailbox.trade();
      if (trade == nullptr || lane.repeats < most_repeats) continue;
      report.fault = {Fault::Kind::unsound,
                      fmt::format("at step {}, a contribution to block {} never arrived",
                                  trade->occasion.step, sweep::id_of(setup_.job.problem, block))};
    }
  }
}

void Post::forgive() { overdue_.clear(); }

}  // namespace adhex::worker
