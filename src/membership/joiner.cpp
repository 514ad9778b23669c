#include "membership/joiner.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/crowd.hpp"

namespace adhex::membership {

Joiner::Joiner(Host& host, const control::NodeSettings& settings, const Records& records,
               const HeartbeatTree& tree, const control::LocalServices& services, Events events)
    : host_(host),
      settings_(settings),
      records_(records),
      tree_(tree),
      services_(services),
      events_(std::move(events)),
      incarnation_(host.random()) {
  std::vector<NodeName> listed;
  for (const auto& [name, address] : settings.seeds) {
    host.learn_address(name, address);
    listed.push_back(name);
  }
  relays_ = crowd::relays_of(host.name(), std::move(listed));
  put_off_wide_search();
  host.after({}, lifetime_.bind([this] { tick(); }));
}

void Joiner::check_line() {
  if (leader_.term != 0 && !records_.follows(leader_.line)) leave_line();
}

bool Joiner::moves_to(const Line& line) {
  check_line();
  if (!records_.follows(line)) return false;
  if (leader_.term == 0 || line.is_continuous_with(leader_.line)) return true;
  if (kin_of(line.marks, leader_.line.marks) != Kin::later) return false;
  leave_line();
  return true;
}

/// It forgets its jobs, so to any leader it must be a process that has restarted.
void Joiner::leave_line() {
  incarnation_ = host_.random();
  leader_ = {};
  events_.left_line();
}

void Joiner::hear_of(const control::LeaderId& leader) {
  if (leader.term <= leader_.term) return;
  leader_ = leader;
  resigned_ = false;
  leader_heard_ = host_.now();
  offered_at_ = {};  // It does not know what has been written lately, so the room is due now.
  offered_.drained = false;
  host_.learn_address(leader.name, leader.address);
  // Or a second process of that name could take its place here, until there is another leader.
  host_.bind_name(leader.name, Site{leader.address, leader.machine});
  const Duration turn = leader.name == host_.name() ? Duration{} : crowd::draw_turn(host_, nodes());
  next_join_ = host_.now() + turn;
  in_line_until_ = {};
  joining_.reset();
  if (turn == Duration{}) {
    joining_.restart(host_.now());
    if (settings_.computes && !admitted()) send(host_, leader_.name, control::Join{offer()});
  }
  events_.new_leader();
}

void Joiner::receive(const NodeName& from, const control::Seek& seek) {
  if (leader_.term == 0) return;
  host_.learn_address(from, seek.address);
  send(host_, from, leader_);
  if (from == twin_name(leader_.name, seek.address) && seek.address != leader_.address)
    send(host_, leader_.name, control::Namesake{seek.address});
}

void Joiner::receive(const NodeName& from, const control::Challenge& challenge) {
  leader_heard_ = offered_at_ = host_.now();
  offered_ = offer();
  send(host_, from,
       control::Join{offered_, challenge.stamp, tree_.state().life().id, control::padding()});
}

bool Joiner::admitted() const {
  const control::TreeNode* tree_node = tree_.state().find(host_.name());
  return tree_.state().leader().term == leader_.term && tree_node != nullptr &&
         tree_node->member.incarnation == incarnation_ &&
         tree_node->member.state != Member::State::down && !tree_node->lapsed;
}

bool Joiner::owes_copies() const {
  return is_member(host_.name()) && tree_.state().find(host_.name())->owes_copies;
}

control::Offer Joiner::offer() const {
  control::Offer offer{
      settings_.address,
      settings_.machine,
      incarnation_,
      {.threads = host_.threads(), .memory = settings_.memory, .speed = settings_.speed}};
  services_.describe(offer);
  offer.capacity.volume = settings_.volume;
  offer.crash = settings_.crash;
  offer.zone = settings_.zone;
  offer.has_notice = notice_.has_value();
  offer.notice = notice_.value_or(Duration());
  offer.keeper = records_.is_keeper();
  offer.drained = offer.drained && !offer.keeper;
  if (const control::TreeNode* self = tree_.state().find(host_.name()))
    offer.changes = self->member.changes;
  return offer;
}

/// Every offer is a write to the records, so only a large change is worth one.
bool Joiner::offer_changed() const {
  const control::Offer now = offer();
  const auto differs = [&](std::uint64_t Capacity::*bytes, std::uint64_t part) {
    const auto [less, more] = std::minmax(now.capacity.*bytes, offered_.capacity.*bytes);
    return less < more - more / part;
  };
  if (differs(&Capacity::disk, Capacity::precision)) return true;
  // An offer may be lost, so these are repeated until the leader's news show them.
  if (now.copies == control::Copies::two && owes_copies()) return true;
  if (notice_ && tree_.state().find(host_.name())->member.state == Member::State::up) return true;
  const bool room_differs = differs(&Capacity::free_disk, 4) ||
                            differs(&Capacity::room, Capacity::precision) ||
                            differs(&Capacity::yieldable, Capacity::precision);
  const bool worth_repeating = now.drained ||
                               (now.copies == control::Copies::second_due && owes_copies()) ||
                               (room_differs && host_.now() >= next_look_at_room_);
  if (now.drained && now.changes != offered_.changes) return true;
  return now.drained != offered_.drained || now.keeper != offered_.keeper ||
         now.copies != offered_.copies || (worth_repeating && host_.now() - offered_at_ > 10s);
}

void Joiner::tick() {
  check_line();
  const bool outside = settings_.computes && !admitted();
  if (!settings_.computes || (!outside && !offer_changed())) {
    joining_.reset();
    joins_ = 0;
    if (host_.now() >= next_look_at_room_)
      next_look_at_room_ = host_.now() + crowd::draw_long_pause(host_, nodes());
  } else if (leader_.term != 0 && host_.now() >= next_join_ && !waits_in_line() &&
             joining_.due(host_.now())) {
    join_again();
  }
  const bool unanswered = leader_.term == 0 || host_.now() - leader_heard_ > settings_.silence;
  if (unanswered && (outside || resigned_ || tree_.orphaned())) {
    seek();
  } else {
    content_at_ = host_.now();
  }
  host_.after(pause_, lifetime_.bind([this] { tick(); }));
  pause_ = std::min<Duration>(pause_ + pause_ / 2, 250ms);
}

/// A request on a link that is open has most likely not been lost, and only waits behind those of
/// the crowd. Repeats would then take most of the leader's time.
bool Joiner::waits_in_line() const {
  return joins_ > 0 && host_.now() < in_line_until_ &&
         host_.absence(leader_.name) == Absence::paused;
}

/// It may have been admitted and missed the news, which normally comes from its parent.
void Joiner::join_again() {
  next_join_ = host_.now() + crowd::time_for_calls(nodes()) / 2;
  in_line_until_ = host_.now() + 2 * crowd::time_for_calls(nodes());
  send(host_, leader_.name, control::Join{offer()});
  const control::ClusterState& state = tree_.state();
  if (++joins_ > 1)
    send(host_, leader_.name, control::Heartbeat{state.leader().term, state.version()});
}

std::size_t Joiner::nodes() const {
  return std::max<std::size_t>(settings_.expected_nodes, tree_.state().nodes().size());
}

/// Each may open three links, so the more nodes there are, the rarer it must be.
void Joiner::put_off_wide_search() {
  next_wide_search_ = host_.now() + crowd::draw_long_pause(host_, nodes());
}

/// A keeper is the first to know of a leader, but the keepers of old may all have been replaced.
void Joiner::seek() {
  const auto ask_one_of = [this](const auto& nodes, const auto& name_of) {
    if (nodes.empty()) return;
    const NodeName& name = name_of(*std::next(nodes.begin(), host_.random() % nodes.size()));
    if (name != host_.name()) send(host_, name, control::Seek{settings_.address});
  };
  const bool is_wide = host_.now() >= next_wide_search_;
  for (const NodeName& relay : relays_) {
    send(host_, relay, control::Seek{settings_.address});
    if (host_.now() - content_at_ < crowd::time_for_calls(nodes())) break;
  }
  if (is_wide || relays_.empty()) ask_one_of(records_.health().keepers, std::identity());
  if (!is_wide) return;
  put_off_wide_search();
  ask_one_of(settings_.seeds, [](const auto& seed) { return seed.first; });
  ask_one_of(tree_.state().nodes(),
             [](const control::TreeNode& tree_node) { return tree_node.member.name; });
}

}  // namespace adhex::membership
