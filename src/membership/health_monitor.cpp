#include "membership/health_monitor.hpp"

#include <algorithm>
#include <cmath>

#include "base/hash.hpp"
#include "membership/sick_nodes.hpp"

namespace adhex::membership {
namespace {

constexpr Duration period = 500ms;
constexpr std::size_t sends_kept = 64;
/// A link is as quick as the best of its last trips, so that a lost packet or a pause is nothing.
constexpr int trips_judged = 3;
/// But blocks wait for every message, so a link is doubted by the mean of so many.
constexpr std::size_t trips_kept = 16;
constexpr Duration between_doubts = 3s;
constexpr Duration trips_last = 5s;
constexpr Duration peers_last = 2min;
constexpr std::size_t traffic_kept = 1min / period;
constexpr double ticks_smoothed = 4;
/// A message's latency is about that of sending this much more.
constexpr double bytes_per_trip = 256 << 10;

/// So many times the time of its fellows is slow, unless it is too little to matter.
constexpr double slow = 4;
constexpr Duration harmless_trip = 40ms;
constexpr Duration harmless_backlog = 2s;

/// Ghosts begin with their name.
std::uint64_t mark_of(const Bytes& message) { return checksum(message.view().substr(0, 256)).low; }

/// Of two it is the lesser.
double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

HealthMonitor::HealthMonitor(Host& host, const control::NodeSettings& settings,
                             const Records& records, const Joiner& joiner)
    : ForwardingHost(host),
      joiner_(joiner),
      disk_(host),
      self_check_(settings, records, joiner, disk_) {
  lifetime_.repeat(host, period, [this] { tick(); });
}

HealthMonitor::Peer& HealthMonitor::peer(const NodeName& name) {
  Peer& peer = peers_[name];
  peer.used = now();
  return peer;
}

void HealthMonitor::send(const NodeName& to, Channel channel, Bytes message) {
  if (channel == Channel::ghosts) {
    if (to != name()) ghost_bytes_ += message.size();
    std::deque<Sent>& sent = peer(to).sent;
    sent.push_front({mark_of(message), message.size(), now()});
    if (sent.size() > sends_kept) sent.pop_back();
  }
  host_.send(to, channel, std::move(message));
}

void HealthMonitor::listen(Channel channel, Listener listener) {
  if (listener && (channel == Channel::ghosts || channel == Channel::store)) {
    listener = lifetime_.bind([this, channel, listener](const NodeName& from, const Bytes& bytes) {
      if (channel == Channel::ghosts && from != name()) ghost_bytes_ += bytes.size();
      answer(from, channel, bytes);
      listener(from, bytes);
    });
  }
  // A process that this life has not admitted may still run an earlier life's job of the same id.
  // It may have the name of a member that is down.
  if (listener && (channel == Channel::ghosts || channel == Channel::work)) {
    listener = lifetime_.bind([this, listener](const NodeName& from, const Bytes& bytes) {
      if (joiner_.takes_part(from)) listener(from, bytes);
    });
  }
  host_.listen(channel, std::move(listener));
}

void HealthMonitor::answer(const NodeName& from, Channel channel, const Bytes& message) {
  Duration& due = peer(from).next_echo[channel];
  if (from == name() || now() < due) return;
  due = now() + period * fewer_health_messages(joiner_.nodes());
  control::send(host_, from,
                control::Echo{mark_of(message), disk_.seconds_per_byte(), disk_.is_writing()});
}

void HealthMonitor::receive(const NodeName& from, const control::Echo& echo) {
  Peer& other = peer(from);
  other.disk_seconds_per_byte = echo.disk_seconds_per_byte;
  const auto sent = std::ranges::find(other.sent, echo.mark, &Sent::mark);
  if (sent == other.sent.end() || echo.saving) return;
  if (now() - std::exchange(other.timed, now()) > trips_last) other.trips.clear();
  const Duration took = now() - sent->time;
  other.trips.push_front(
      {took, seconds(took) / (static_cast<double>(sent->bytes) + bytes_per_trip)});
  if (other.trips.size() > trips_kept) other.trips.pop_back();
}

control::Traffic HealthMonitor::traffic() const {
  return {traffic_.front(), std::ranges::max(traffic_)};
}

void HealthMonitor::tick() {
  const double rate = static_cast<double>(std::exchange(ghost_bytes_, 0)) / seconds(period);
  traffic_.push_front(std::lerp(traffic_.front(), rate, 1 / ticks_smoothed));
  if (traffic_.size() > traffic_kept) traffic_.pop_back();
  disk_.tick(period);
  std::erase_if(peers_, [this](const auto& peer) { return now() - peer.second.used > peers_last; });
  control::HealthReport report{slow_links(), has_slow_disk(), self_check_.run(),
                               stall_meter_.stalls()};
  const bool amiss =
      !report.slow_links.empty() || report.slow_disk || report.defect || report.stalls;
  if (++ticks_ % fewer_health_messages(joiner_.nodes()) != 0) return;
  if (now() >= next_doubt_) report.doubted_link = doubted_link();
  if (report.doubted_link)
    next_doubt_ = now() + between_doubts * fewer_health_messages(joiner_.nodes());
  if (std::exchange(was_amiss_, amiss) || amiss || report.doubted_link)
    control::send(host_, joiner_.leader().name, report);
}

std::vector<NodeName> HealthMonitor::slow_links() const {
  std::map<NodeName, Trip> best;
  std::vector<double> all;
  for (const auto& [name, peer] : peers_) {
    if (peer.trips.size() < trips_judged || now() - peer.timed > trips_last) continue;
    best[name] = *std::ranges::min_element(peer.trips.begin(), peer.trips.begin() + trips_judged,
                                           {}, &Trip::seconds_per_byte);
    all.push_back(peer.trips.front().seconds_per_byte);
  }
  if (all.empty()) return {};
  const double usual = median(std::move(all));
  std::vector<NodeName> names;
  for (const auto& [name, trip] : best) {
    if (trip.took > harmless_trip && trip.seconds_per_byte > slow * usual) names.push_back(name);
  }
  return names;
}

/// The worst link, if it stands out from the best or there is no other.
std::optional<control::DoubtedLink> HealthMonitor::doubted_link() const {
  std::vector<control::DoubtedLink> links;
  for (const auto& [name, peer] : peers_) {
    if (peer.trips.size() < trips_judged || now() - peer.timed > trips_last) continue;
    Duration sum{};
    for (const Trip& trip : peer.trips) sum += trip.took;
    links.push_back({name, sum / std::ssize(peer.trips)});
  }
  if (links.empty()) return std::nullopt;
  const auto [best, worst] = std::ranges::minmax(links, {}, &control::DoubtedLink::trip);
  const bool stands_out = links.size() == 1 || worst.trip > slow * best.trip;
  return stands_out && worst.trip > quick_trip ? std::optional(worst) : std::nullopt;
}

bool HealthMonitor::has_slow_disk() const {
  if (disk_.reads_are_late()) return true;
  if (disk_.backlog() < harmless_backlog) return false;
  std::vector<double> others;
  for (const auto& [name, peer] : peers_) {
    if (peer.disk_seconds_per_byte > 0) others.push_back(peer.disk_seconds_per_byte);
  }
  return !others.empty() && disk_.seconds_per_byte() > slow * median(std::move(others));
}

}  // namespace adhex::membership
