// Channel::cluster: what nodes and the leader say to each other. Any message may be lost, late or
// repeated, so each states a fact or a wish, and its sender repeats it while that holds.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "control/cluster_state.hpp"
#include "control/node_settings.hpp"
#include "protocol/assignment.hpp"
#include "protocol/awake.hpp"
#include "protocol/job_status.hpp"
#include "protocol/vouchers.hpp"
#include "store/holdings.hpp"
#include "store/shortfall.hpp"

namespace adhex::control {

/// Asks any node who leads. The answer is a LeaderId.
struct Seek {
  std::string address;
  ADHEX_FIELDS(address)
};

/// To the leader: a process at `address` has its name too, and so can't ask it to be admitted.
struct Namesake {
  std::string address;
  ADHEX_FIELDS(address)
};

/// Makes a message longer than a jumbo frame, so that it is lost wherever long packets are.
Bytes padding();

/// How far a node is on the way from a cluster of one machine to one of several.
enum class Copies : std::uint8_t {
  two,
  one,         ///< It still takes one copy of a piece for enough.
  second_due,  ///< It holds pieces from that time which lack their second copy.
};

/// What a node is, and can do.
struct Offer {
  std::string address;
  std::string machine;
  std::uint64_t incarnation = 0;
  Capacity capacity;
  std::uint32_t numerics = numerics_version;
  std::map<std::string, std::string> equations;  ///< Their versions, by name.
  bool drained = false;                          ///< It has handed everything on.
  bool keeper = false;
  Copies copies = Copies::two;
  std::optional<Crash> crash;
  std::string zone;
  bool has_notice = false;  ///< This process will soon end, so it drains.
  /// Its Member::changes, as it knew them. They name the drain that `drained` is about.
  std::uint64_t changes = 0;
  Duration notice{};  ///< How long its notice is, if it has one.
  ADHEX_FIELDS(address, machine, incarnation, capacity, numerics, equations, drained, keeper,
               copies, crash, zone, has_notice, changes, notice)
};

/// A moment on a leader's clock. A message that repeats it was sent later.
struct Stamp {
  std::uint64_t term = 0;
  Duration time{};
  ADHEX_FIELDS(term, time)
};

/// Without a fresh stamp, the answer is a Challenge. So a node that can't hear or loses long
/// packets, or a process that has died since, is not admitted.
struct Join {
  Offer offer;
  Stamp stamp;
  /// Of the last news that it had. A node is not admitted while it may hold another life's jobs.
  std::uint64_t life = 0;
  Bytes padding;
  ADHEX_FIELDS(offer, stamp, life, padding)
};

struct Challenge {
  Stamp stamp;
  Bytes padding;
  ADHEX_FIELDS(stamp, padding)
};

/// To a node's parent in the tree. The answer is a StateUpdate.
struct Heartbeat {
  std::uint64_t term = 0;
  std::uint64_t version = 0;
  ADHEX_FIELDS(term, version)
};

struct Suspects {
  std::map<NodeName, Duration> silent;    ///< How long the sender has not heard from each.
  std::vector<Trouble::Silence> in_jobs;  ///< These hold up a job, whose epoch goes on.
  ADHEX_FIELDS(silent, in_jobs)
};

/// The bytes of ghosts that a node sends and receives in a second.
struct Traffic {
  double now = 0;
  double most = 0;  ///< In the last minute.
  ADHEX_FIELDS(now, most)
};

/// Passed along `route`, which ends at the leader. Its return proves every link on the way.
struct Probe {
  Stamp stamp;
  std::vector<NodeName> route;
  std::uint32_t hop = 0;
  Bytes padding;
  std::optional<Traffic> traffic;  ///< If there is one, the second node of the route fills it in.
  ADHEX_FIELDS(stamp, route, hop, padding, traffic)
};

/// To the job's driver. Only this incarnation of its node may take it, and only once.
struct Assign {
  std::uint64_t incarnation = 0;
  Assignment assignment;
  ADHEX_FIELDS(incarnation, assignment)
};

/// The leader's standing wishes for a driver.
struct Order {
  JobId job = 0;
  Epoch epoch = 0;
  bool stop = false;
  std::optional<std::string> yield;  ///< Why it should give way after its next save, if it should.
  bool rewrite = false;              ///< A piece of its last save is on no disk.
  bool start_saving = false;         ///< It began on one machine, and a second has joined.
  bool allow_steps = false;          ///< Ends Assignment::withholds_steps.
  std::optional<Duration> within;    ///< By when it must give way, saved or not.
  ADHEX_FIELDS(job, epoch, stop, yield, rewrite, start_saving, allow_steps, within)
};

struct NoCall {
  ADHEX_FIELDS()
};

struct GiveUp {
  std::string reason;
  ADHEX_FIELDS(reason)
};

struct Paused {
  Outcome shown;
  ADHEX_FIELDS(shown)
};

/// A driver's heartbeat, with the call that it wants answered, if any. A Progress is answered by
/// Recorded, Paused by Resume, and the others by the JobNotice that ends the epoch.
struct Report {
  JobId job = 0;
  Epoch epoch = 0;
  Standing standing;
  std::variant<NoCall, Progress, Outcome, GiveUp, Trouble, Paused> call;
  Awake awake;                    ///< Only with a call, and once the driver knows it.
  std::optional<double> seconds;  ///< The job's, which a new leader knows only up to the last save.
  std::optional<std::int64_t> call_takes;  ///< Without a call: the Duration to send an open one.
  ItemVouchers vouchers;                   ///< With a Progress or an Outcome: of its new items.
  ADHEX_FIELDS(job, epoch, standing, call, awake, seconds, call_takes, vouchers)
};

struct Recorded {
  JobId job = 0;
  Epoch epoch = 0;
  std::uint32_t save = 0;
  ADHEX_FIELDS(job, epoch, save)
};

struct Resume {
  JobId job = 0;
  Epoch epoch = 0;
  Inputs cotangents;
  ADHEX_FIELDS(job, epoch, cotangents)
};

/// A client's request, passed on to the leader.
struct Call {
  std::uint64_t id = 0;
  std::string user;
  bool is_operator = false;
  Bytes request;
  ADHEX_FIELDS(id, user, is_operator, request)
};

struct Answer {
  std::uint64_t id = 0;
  Bytes reply;
  ADHEX_FIELDS(id, reply)
};

/// A store's question about garbage. It climbs the tree, and its answer goes back down `path`.
struct Review {
  store::Holdings holdings;
  std::vector<NodeName> path;
  bool answered = false;
  ADHEX_FIELDS(holdings, path, answered)
};

/// Answers a message of ghosts or of the store, now and then.
struct Echo {
  std::uint64_t mark = 0;            ///< A hash of that message's first bytes.
  double disk_seconds_per_byte = 0;  ///< Of the node that answers; 0 if it has written nothing.
  bool saving = false;               ///< Pieces share its link just now, so the time says little.
  ADHEX_FIELDS(mark, disk_seconds_per_byte, saving)
};

/// Grounds for a trial: see membership/link_trials.hpp.
struct DoubtedLink {
  NodeName peer;
  Duration trip{};  ///< The mean of its ghosts' last ones.
  ADHEX_FIELDS(peer, trip)
};

/// To the leader, twice a second while anything is amiss, and once more when nothing is.
struct HealthReport {
  std::vector<NodeName> slow_links;  ///< Ghosts take far longer to these than to other peers.
  bool slow_disk = false;            ///< The sender's own.
  std::optional<Defect> defect;
  bool stalls = false;                      ///< The sender stands still for most of the time.
  std::optional<DoubtedLink> doubted_link;  ///< Only now and then.
  ADHEX_FIELDS(slow_links, slow_disk, defect, stalls, doubted_link)
};

/// It climbs the tree to the leader, when it changes, and now and then.
struct CopyReport {
  NodeName node;
  std::uint64_t incarnation = 0;
  std::uint64_t number = 0;  ///< Counts up.
  store::Shortfall shortfall;
  std::uint32_t hops = 0;
  ADHEX_FIELDS(node, incarnation, number, shortfall, hops)
};

/// It climbs the tree to the leader. See membership/speed_trials.hpp.
struct SpeedReport {
  NodeName node;
  double seconds = 0;  ///< That the trial took on the mean thread, or 0 if it made none.
  std::uint32_t hops = 0;
  bool starved = false;  ///< The node has blocks, which mostly wait for a core.
  /// The part of its cores that other processes leave: as its blocks have found, or if it has none,
  /// as the system counts.
  std::optional<double> left_to_blocks;
  std::optional<double> left_idle;
  ADHEX_FIELDS(node, seconds, hops, starved, left_to_blocks, left_idle)
};

/// Another message, with the line of the leader that its sender follows.
struct InLine {
  Line line;
  Bytes message;
  ADHEX_FIELDS(line, message)
};

/// See membership/reach_check.hpp.
struct RollCall {
  std::uint64_t round = 0;
  bool is_answer = false;
  Bytes padding;
  ADHEX_FIELDS(round, is_answer, padding)
};

/// From a keeper to the leader: how many members it reaches, among them some that are marked down.
struct Reach {
  std::uint64_t term = 0;
  std::uint32_t members = 0;
  ADHEX_FIELDS(term, members)
};

/// From the leader: see archive/errands.hpp. Without an errand, it asks how that one stands.
struct ArchiveOrder {
  std::uint64_t id = 0;
  Bytes errand;
  ADHEX_FIELDS(id, errand)
};

struct ArchiveReply {
  std::uint64_t id = 0;
  bool has_errand = false;
  Bytes result;  ///< Empty until the errand is done.
  ADHEX_FIELDS(id, has_errand, result)
};

/// From the leader: you will soon pass orders to these nodes, so open the links now.
struct Meet {
  std::vector<NodeName> nodes;
  ADHEX_FIELDS(nodes)
};

using Message =
    std::variant<Seek, LeaderId, Join, Challenge, Heartbeat, StateUpdate, Suspects, Probe, Assign,
                 Order, Report, Recorded, JobNotice, Call, Answer, Review, Echo, HealthReport,
                 Resume, Namesake, CopyReport, InLine, RollCall, Reach, ArchiveOrder, ArchiveReply,
                 TimelineCopy, SpeedReport, Meet>;

void send(Host& host, const NodeName& to, const Message& message);
/// Returns how long it may take over a slow link, where a repeat would only hold it up.
Duration send_large(Host& host, const NodeName& to, const Message& message);
Message decode_message(const Bytes& bytes);

}  // namespace adhex::control
