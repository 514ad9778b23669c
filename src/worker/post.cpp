#include "worker/post.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "protocol/footprint.hpp"

namespace adhex::worker {

Bytes encode_ghosts(const GhostMessage& message) { return encode(message); }

GhostMessage decode_ghosts(const Bytes& bytes) { return decode<GhostMessage>(bytes); }

Post::Post(Host& host, JobId job, Epoch epoch, const Setup& setup,
           std::function<void(std::size_t)> complete)
    : host_(host), job_(job), epoch_(epoch), setup_(setup), complete_(std::move(complete)) {}

void Post::serve(std::size_t block, Log& log) {
  const model::Problem& problem = setup_.job.problem;
  const std::uint64_t expected =
      footprint(setup_.job, problem.blocks[sweep::original_of(problem, block)]).log;
  log.begin_epoch();
  customers_[block] = {&log,
                       static_cast<std::uint64_t>(setup_.log_room * static_cast<double>(expected))};
}

Post::Customer* Post::customer_of(BlockId block) {
  const auto found = customers_.find(index_of(block));
  return found == customers_.end() ? nullptr : &found->second;
}

void Post::send(const NodeName& to, std::variant<Delivery, Query> body) {
  Bytes message = encode_ghosts({job_, epoch_, std::move(body)});
  if (to != host_.name()) bytes_sent_ += message.size();
  host_.send(to, Channel::ghosts, std::move(message));
}

void Post::swap(std::size_t block, sweep::Swap& swap) {
  for (sweep::Trade* trade : std::exchange(swap.fresh, {})) start(block, *trade);
  Customer& customer = customers_.at(block);
  customer.waits[swap.lane].awaited = customer.log->lane(swap.lane).trade() != nullptr;
  if (!customer.waits[swap.lane].awaited) complete_(block);
}

void Post::start(std::size_t block, sweep::Trade& trade) {
  if (trade.expected.empty()) return;
  Customer& customer = customers_.at(block);
  const std::size_t lane = halo::lane_of(trade.occasion);
  customer.waits[lane].since = host_.now();
  customer.waits[lane].repeats = 0;
  customer.log->open(trade);
  if (trade.occasion.logged) {
    limit_log(customer, trade);
    ask_ahead(customer, trade);
  }
  dispatch(trade);
  finish_trade(block, lane);
}

/// Once blocks replay, each recomputes by a schedule of its own, which only the logs make possible.
void Post::limit_log(const Customer& customer, const sweep::Trade& trade) {
  const halo::Occasion& occasion = trade.occasion;
  Log& log = *customer.log;
  const bool neighbours_caught_up = occasion.place > handover_.fastest + 2;
  if (neighbours_caught_up) log.trim_to(customer.room);
  const bool grows = trade.needed_again && trade.out.size() == trade.expected.size();
  if (!grows || log.forward_bytes() <= customer.room) return;
  if (sweep::beat_at(occasion.place) <= handover_.fastest) {
    out_of_room_ = true;
  } else {
    log.drop_forward();
  }
}

void Post::dispatch(sweep::Trade& trade) {
  const halo::Occasion occasion = trade.occasion;
  const bool replayed = occasion.logged && occasion.place < handover_.slowest;
  std::map<NodeName, Delivery> remote;
  for (halo::Parcel& parcel : std::exchange(trade.out, {})) {
    const std::size_t target = index_of(parcel.name.target);
    const NodeName& node = setup_.placement.of(target);
    if (trade.is_companion(parcel.name.target)) {
      customers_.at(target).log->lane(lane_of(occasion)).accept_from_companion(std::move(parcel));
      finish_trade(target, lane_of(occasion));
    } else if (replayed && handover_.keeps(target)) {
      continue;
    } else if (node == host_.name()) {
      deliver(std::move(parcel));
    } else {
      remote[node].parcels.push_back(std::move(parcel));
    }
  }
  for (auto& [node, delivery] : remote) send(node, std::move(delivery));
}

void Post::deliver(halo::Parcel parcel) {
  const auto customer = customers_.find(index_of(parcel.name.target));
  if (customer == customers_.end()) return;
  const std::size_t lane = halo::lane_of(parcel.name.occasion);
  customer->second.log->lane(lane).accept(std::move(parcel));
  finish_trade(customer->first, lane);
}

void Post::finish_trade(std::size_t block, std::size_t lane) {
  Customer& customer = customers_.at(block);
  if (!customer.log->lane(lane).complete()) return;
  if (std::exchange(customer.waits[lane].awaited, false)) complete_(block);
}

void Post::hear(const NodeName& from, GhostMessage message) {
  if (auto* delivery = std::get_if<Delivery>(&message.body)) {
    for (halo::Parcel& parcel : delivery->parcels) deliver(std::move(parcel));
  } else {
    answer(from, std::get<Query>(message.body));
  }
}

}  // namespace adhex::worker
