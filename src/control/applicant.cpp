#include "control/applicant.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace adhex::control {

Applicant::Applicant(Host& host, const NodeSettings& settings, const Records& records,
                     const Relay& relay, const Workshop& workshop, Callback on_new_leader)
    : host_(host),
      settings_(settings),
      records_(records),
      relay_(relay),
      workshop_(workshop),
      on_new_leader_(std::move(on_new_leader)),
      incarnation_(host.random()) {
  for (const auto& [name, address] : settings.seeds) host.learn_address(name, address);
  host.after({}, lifetime_.bind([this] { tick(); }));
}

void Applicant::hear_of(const LeaderId& leader) {
  if (leader.term <= leader_.term) return;
  leader_ = leader;
  resigned_ = false;
  leader_heard_ = host_.now();
  host_.learn_address(leader.name, leader.address);
  joining_.restart(host_.now());
  if (settings_.computes && !admitted()) send(host_, leader_.name, Join{offer()});
  on_new_leader_();
}

void Applicant::receive(const NodeName& from, const Seek& seek) {
  if (leader_.term == 0) return;
  host_.learn_address(from, seek.address);
  send(host_, from, leader_);
}

void Applicant::receive(const NodeName& from, const Challenge& challenge) {
  leader_heard_ = offered_at_ = host_.now();
  offered_ = offer();
  send(host_, from, Join{offered_, challenge.stamp, relay_.board().life().id});
}

bool Applicant::admitted() const {
  const Seat* seat = relay_.board().find(host_.name());
  return relay_.board().leader().term == leader_.term && seat != nullptr &&
         seat->member.incarnation == incarnation_ && seat->member.state != Member::State::down;
}

Offer Applicant::offer() const {
  Offer offer{settings_.address,
              settings_.machine,
              incarnation_,
              {.threads = host_.threads(), .memory = settings_.memory, .speed = settings_.speed}};
  workshop_.describe(offer);
  offer.keeper = records_.is_keeper();
  offer.drained = offer.drained && !offer.keeper;
  return offer;
}

/// Every offer is a write to the records, so only a large change is worth one.
bool Applicant::offer_changed() const {
  const Offer now = offer();
  const auto [less, more] = std::minmax(now.capacity.free_disk, offered_.capacity.free_disk);
  const bool worth_repeating = now.drained || less < more - more / 4;
  return now.drained != offered_.drained || now.keeper != offered_.keeper ||
         (worth_repeating && host_.now() - offered_at_ > 10s);
}

void Applicant::tick() {
  const bool outside = settings_.computes && !admitted();
  if (!settings_.computes || (!outside && !offer_changed())) {
    joining_.reset();
    joins_ = 0;
  } else if (leader_.term != 0 && joining_.due(host_.now())) {
    join_again();
  }
  const bool unanswered = leader_.term == 0 || host_.now() - leader_heard_ > settings_.silence;
  if (unanswered && (outside || resigned_ || relay_.orphaned())) seek();
  host_.after(pause_, lifetime_.bind([this] { tick(); }));
  pause_ = std::min<Duration>(pause_ + pause_ / 2, 250ms);
}

/// It may have been admitted and missed the news, which normally comes from its parent.
void Applicant::join_again() {
  send(host_, leader_.name, Join{offer()});
  const Board& board = relay_.board();
  if (++joins_ > 1) send(host_, leader_.name, Heartbeat{board.leader().term, board.version()});
}

/// A keeper is the first to know of a leader, but the keepers of old may all have been replaced.
void Applicant::seek() {
  const auto ask_one_of = [this](const auto& nodes, const auto& name_of) {
    if (nodes.empty()) return;
    const NodeName& name = name_of(*std::next(nodes.begin(), host_.random() % nodes.size()));
    if (name != host_.name()) send(host_, name, Seek{settings_.address});
  };
  ask_one_of(records_.health().keepers, [](const NodeName& name) { return name; });
  ask_one_of(settings_.seeds, [](const auto& seed) { return seed.first; });
  ask_one_of(relay_.board().seats(), [](const Seat& seat) { return seat.member.name; });
}

}  // namespace adhex::control
