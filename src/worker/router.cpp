#include "worker/router.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "base/trial.hpp"

namespace adhex::worker {
namespace {

constexpr Duration patience = std::chrono::milliseconds(150);
/// Asking the source of a relayed message opens a link that is otherwise not needed.
constexpr Duration patience_with_relayed = std::chrono::seconds(1);
/// A peer whose bytes keep coming gets longer, since its answer may be behind a large message.
constexpr int limits_for_an_answer = 20;
/// A first connection may need a route to be found, and each lost packet of it costs a second.
constexpr int limits_for_first_contact = 3;

}  // namespace

Bytes encode_ghosts(const GhostPacket& packet) { return encode(packet); }

GhostPacket decode_ghosts(const Bytes& bytes) { return decode<GhostPacket>(bytes); }

void Router::Lane::keep(const halo::Message& message) {
  std::vector<halo::Message>& kept = sent[message.name.direction];
  if (kept.size() < 2) return kept.push_back(message);
  const auto place = [](const halo::Message& old) { return old.name.occasion.place; };
  *std::ranges::min_element(kept, {}, place) = message;
}

const halo::Message* Router::Lane::find_sent(const halo::Name& name) const {
  const auto link = sent.find(name.direction);
  if (link == sent.end()) return nullptr;
  const auto found = std::ranges::find(link->second, name, &halo::Message::name);
  return found == link->second.end() ? nullptr : &*found;
}

Router::Router(Host& host, JobId job, Epoch epoch, const Setup& setup,
               const timeline::JobClock& clock, BlockTasks& tasks)
    : host_(host),
      job_(job),
      epoch_(epoch),
      setup_(setup),
      here_(std::ranges::find(setup.placement.nodes, host.name()) - setup.placement.nodes.begin()),
      clock_(clock),
      tasks_(tasks) {
  if (setup.placement.nodes.size() == 1) return;
  Relay relay(setup.job.problem, setup.placement, here_, [this](BlockId block, std::size_t lane) {
    return tasks_.missing(index_of(block), lane);
  });
  if (!relay.pays(host.threads())) return;
  relay_ = std::move(relay);
  tasks.tell_of_every_exchange();
}

bool Router::is_relayed(const halo::Name& name) const {
  return relay_ && Relay::carries(name.occasion) && relay_->has_stops(name.source, name.target);
}

Router::Lane* Router::find_lane(BlockId block, const halo::Name& name) {
  const auto found = blocks_.find(index_of(block));
  return found == blocks_.end() ? nullptr : &found->second[name.occasion.lane()];
}

void Router::send(const NodeName& to, std::variant<Delivery, Query> body) {
  Bytes bytes = encode_ghosts({job_, epoch_, std::move(body), clock_.now()});
  if (to != host_.name()) bytes_sent_ += bytes.size();
  ++trial().deliveries;
  trial().sent += bytes.size();
  host_.send(to, Channel::ghosts, std::move(bytes));
}

void Router::greet_neighbours() {
  const model::Problem& problem = setup_.job.problem;
  const Placement& placement = setup_.placement;
  const Box lattice = problem.partition().blocks();
  std::set<NodeName> neighbours;
  for (std::size_t block = 0; block < placement.node_of_block.size(); ++block) {
    if (placement.of(block) != host_.name()) continue;
    const BlockId first = sweep::first_id(problem, sweep::team_of(problem, block));
    const BlockId source = sweep::id_of(problem, block);
    const Index place = lattice.cell(source - first);
    Box{place - Index{1, 1, 1}, place + Index{2, 2, 2}}.for_each([&](Index other) {
      if (!lattice.contains(other)) return;
      const BlockId target = first + static_cast<BlockId>(lattice.index(other));
      if (is_block(target) && !is_relayed({.source = source, .target = target}))
        neighbours.insert(placement.of(index_of(target)));
    });
  }
  for (const NodeName& node : neighbours) {
    // A list of nothing needs no answer.
    if (!node.empty() && node != host_.name()) send(node, Query{Query::Kind::these_were_sent});
  }
}

void Router::send(std::size_t block, BlockTasks::Outgoing outgoing) {
  Departures departures;
  blocks_.try_emplace(block);
  const Duration now = host_.now();
  for (halo::Message& message : outgoing.messages) {
    Lane& lane = blocks_[index_of(message.name.source)][message.name.occasion.lane()];
    lane.since = now;
    lane.keep(message);
    pass_on(std::move(message), departures);
  }
  for (const halo::Occasion& occasion : outgoing.begun)
    relay_.value().note_begun(sweep::id_of(setup_.job.problem, block), occasion);
  send(std::move(departures));
}

/// A node that does not relay may still be a stop for those that do.
void Router::pass_on(halo::Message message, Departures& departures) {
  if (relay_) return relay_->take(std::move(message), departures);
  const std::uint32_t node = node_of(message.name.target);
  departures[node].push_back(std::move(message));
}

void Router::send(Departures departures) {
  if (relay_) relay_->release(departures);
  for (auto& [node, messages] : departures)
    send(setup_.placement.nodes[node], Delivery{std::move(messages)});
}

void Router::hear(const NodeName& from, GhostPacket packet) {
  if (const auto wait = overdue_.find(from); wait != overdue_.end())
    wait->second.answered = host_.now();
  if (auto* delivery = std::get_if<Delivery>(&packet.body)) {
    Departures departures;
    for (halo::Message& message : delivery->messages) {
      if (!is_block(message.name.source) || !is_block(message.name.target)) continue;
      node_of(message.name.target) == here_ ? deliver(std::move(message), packet.sent)
                                            : pass_on(std::move(message), departures);
    }
    send(std::move(departures));
  } else {
    answer(from, std::get<Query>(packet.body));
  }
}

void Router::deliver(halo::Message message, double sent) {
  const BlockId source = message.name.source;
  if (relay_) relay_->note_arrival(message.name);
  const double waited = seconds(tasks_.deliver(std::move(message)));
  if (waited <= 0) return;
  const double in_transit = std::clamp(clock_.now() - sent, 0.0, waited);
  in_transit_ += in_transit;
  for_node_[node_of(source)] += waited - in_transit;
}

void Router::answer(const NodeName& from, const Query& query) {
  Query reply;
  Delivery again;
  const bool were_sent = query.kind == Query::Kind::these_were_sent;
  for (const halo::Name& name : query.names) {
    Lane* lane = find_lane(were_sent ? name.target : name.source, name);
    if (lane == nullptr) continue;
    if (were_sent && tasks_.lacks(name)) {
      Loss& loss = losses_.try_emplace(from, Loss{name, host_.now()}).first->second;
      if (loss.name == name) loss.last = host_.now();
      reply.names.push_back(name);
    } else if (const halo::Message* message = were_sent ? nullptr : lane->find_sent(name)) {
      if (relay_ && relay_->holds(name)) continue;
      reply.names.push_back(name);
      again.messages.push_back(*message);
      if (relay_) std::ranges::move(relay_->companions(name), std::back_inserter(again.messages));
    }
  }
  if (query.kind == Query::Kind::send_again) return send(from, std::move(again));
  reply.kind = were_sent ? Query::Kind::send_again : Query::Kind::these_were_sent;
  if (!were_sent || !reply.names.empty()) send(from, std::move(reply));
}

void Router::chase() {
  std::map<NodeName, Query> queries;
  std::map<NodeName, Wait> overdue;
  for (const auto& [block, lanes] : blocks_) {
    for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
      const Duration waited = host_.now() - lanes[lane].since;
      if (waited < patience) continue;
      std::vector<halo::Name> names = tasks_.missing(block, lane);
      const auto relayed = std::bind_front(&Router::is_relayed, this);
      if (waited < patience_with_relayed || !std::ranges::all_of(names, relayed))
        std::erase_if(names, relayed);
      for (const halo::Name& name : names) {
        const NodeName& node = setup_.placement.of(index_of(name.source));
        if (node == host_.name()) continue;
        queries[node].names.push_back(name);
        overdue[node] = overdue_.contains(node) ? overdue_[node] : Wait{host_.now(), host_.now()};
      }
    }
  }
  overdue_ = std::move(overdue);
  std::erase_if(losses_, [this](const auto& of) { return !tasks_.lacks(of.second.name); });
  for (auto& [node, query] : queries) send(node, std::move(query));
}

void Router::add_to(Report& report) const {
  report.effort.ghost_bytes += bytes_sent_;
  for (const auto& [node, wait] : overdue_) {
    const std::optional<Duration> heard = host_.last_heard(node);
    const Duration limit = setup_.silence * (heard >= began_ ? 1 : limits_for_first_contact);
    const auto loss = losses_.find(node);
    const bool sent_in_vain =
        loss != losses_.end() && loss->second.last - loss->second.first > setup_.silence;
    const bool silent = host_.now() - std::max(wait.since, heard.value_or(wait.since)) > limit;
    const bool unanswered = host_.now() - wait.answered > limits_for_an_answer * setup_.silence;
    if (silent || sent_in_vain || unanswered)
      report.silences.push_back({host_.name(), node, sent_in_vain || !silent});
  }
}

void Router::add_to(timeline::Reading& reading) {
  for (const auto& [source, waited] : tasks_.take_waits())
    for_node_[node_of(source)] += seconds(waited);
  reading.effort.ghost_bytes += bytes_sent_;
  reading.in_transit = in_transit_;
  reading.for_node = for_node_;
}

void Router::forgive() {
  overdue_.clear();
  losses_.clear();
}

}  // namespace adhex::worker
