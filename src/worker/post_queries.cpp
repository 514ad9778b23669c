// How blocks ask for parcels that have not come, and what a node reports when they never do.
#include <algorithm>

#include "worker/post.hpp"

namespace adhex::worker {
namespace {

constexpr Duration patience = std::chrono::milliseconds(150);
/// A parcel that a live peer has sent this often in vain will not come.
constexpr int most_repeats = 2000;
/// How many rounds of a replay are on their way while it computes.
constexpr std::uint64_t rounds_ahead = 4;

}  // namespace

void Post::ask_ahead(Customer& customer, const sweep::Trade& trade) {
  const std::uint64_t place = trade.occasion.place;
  if (place > handover_.fastest) return;
  const std::size_t lane = halo::lane_of(trade.occasion);
  Wait& wait = customer.waits[lane];
  if (place < wait.first_asked || place > wait.end_asked) {
    wait.first_asked = wait.end_asked = place - trade.age;
  }
  const std::uint64_t end = std::min(place + rounds_ahead, handover_.fastest) + 1;
  Queries queries;
  for (; wait.end_asked < end; ++wait.end_asked) {
    for (const halo::Name& link : trade.expected) {
      if (trade.is_companion(link.source)) continue;
      const halo::Name name = at_place(link, wait.end_asked);
      if (!handover_.keeps(index_of(name.source)) || !customer.log->lane(lane).lacks(name))
        continue;
      queries[node_of(name.source)].names.push_back(name);
    }
  }
  for (auto& [node, query] : queries) {
    send(node, Query{Query::Kind::send_again, std::move(query.names)});
  }
}

const halo::Parcel* Post::find_sent(const halo::Name& name) {
  const Customer* source = customer_of(name.source);
  if (source == nullptr) return nullptr;
  const Rack& sent = source->log->lane(halo::lane_of(name.occasion)).sent;
  return sent.find(name.occasion.place, name.direction);
}

/// Also counts that its sender has sent it in vain.
bool Post::still_lacks(const halo::Name& name) {
  Customer* target = customer_of(name.target);
  const std::size_t lane = halo::lane_of(name.occasion);
  if (target == nullptr || !target->log->lane(lane).lacks(name)) return false;
  ++target->waits[lane].repeats;
  return true;
}

void Post::answer(const NodeName& from, const Query& query) {
  Query reply;
  Delivery again;
  for (const halo::Name& name : query.names) {
    if (query.kind == Query::Kind::these_were_sent) {
      if (still_lacks(name)) reply.names.push_back(name);
    } else if (const halo::Parcel* parcel = find_sent(name)) {
      reply.names.push_back(name);
      again.parcels.push_back(*parcel);
    }
  }
  if (query.kind == Query::Kind::send_again) return send(from, std::move(again));
  const bool asked = query.kind == Query::Kind::which_were_sent;
  reply.kind = asked ? Query::Kind::these_were_sent : Query::Kind::send_again;
  if (asked || !reply.names.empty()) send(from, std::move(reply));
}

void Post::chase() {
  Queries queries;
  std::map<NodeName, Duration> overdue;
  for (const auto& [block, customer] : customers_) {
    for (std::size_t lane = 0; lane < halo::lanes; ++lane) {
      if (host_.now() - customer.waits[lane].since < patience) continue;
      for (const halo::Name& name : customer.log->lane(lane).missing()) {
        const NodeName& node = node_of(name.source);
        if (node == host_.name() && name.occasion.place > handover_.fastest) continue;
        queries[node].names.push_back(name);
        if (node != host_.name())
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
  if (out_of_room_) report.fault = {Fault::Kind::cramped, "a replay's logs outgrew their memory"};
  for (const auto& [block, customer] : customers_) {
    for (std::size_t lane = 0; lane < halo::lanes; ++lane) {
      const sweep::Trade* trade = customer.log->lane(lane).trade();
      if (trade == nullptr || customer.waits[lane].repeats < most_repeats) continue;
      report.fault = {Fault::Kind::unsound,
                      fmt::format("at step {}, a contribution to block {} never arrived",
                                  trade->occasion.step, sweep::id_of(setup_.job.problem, block))};
    }
  }
}

void Post::forgive() { overdue_.clear(); }

}  // namespace adhex::worker
