// Service::jobs. Any node takes any call, and passes it on to the leader.
//
//   const Bytes reply = caller.call(Service::jobs, jobs::encode_request(jobs::Status{id}));
//   const std::optional<JobStatus> status = jobs::read_reply<jobs::Status>(reply);
//
// Every call may be repeated, on any node. A node answers within a few seconds plus the call's
// `patience`, with Unavailable if need be.
//
// A queue's name is OWNERS or OWNERS/NAME. OWNERS is one user, several joined by '+', or "shared"
// for all users. In a request, "" is the caller's own queue and "/NAME" is "CALLER/NAME". Owners
// submit to a queue and read it; a job is changed only by its submitter. The operator may do all.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/job_status.hpp"

namespace adhex::jobs {

struct Done {
  ADHEX_FIELDS()
};

/// The members, by which a client finds where pieces belong.
struct GetView {
  using Reply = View;
  /// Waits, for at most `patience`, until this many nodes are up.
  std::uint32_t nodes_up = 0;
  Duration patience{};
  ADHEX_FIELDS(nodes_up, patience)
};

/// How a job is cut, which a release chooses where the job does not say.
struct Layout {
  Index block_counts{};
  int round_steps = 0;
  bool sleeps = false;
  double dt = 0;
  bool kept_awake = false;
  ADHEX_FIELDS(block_counts, round_steps, sleeps, dt, kept_awake)
  bool operator==(const Layout&) const = default;
};

struct Submitted {
  JobId id = 0;  ///< 0 if inputs are missing, or `removed`, `earlier` or `since` is set.
  std::string queue;
  bool saved = false;  ///< False in a cluster that has only ever had one machine.
  /// Inputs that the cluster does not have. Upload them and submit again, with the same token.
  std::vector<Hash> missing;
  /// If not 0, the token made this job, which is removed. To use the token again, say so in
  /// `after`.
  JobId removed = 0;
  /// Set if the token made a job that an earlier release cut in this other way. Only a job that is
  /// cut alike can be compared with it.
  std::optional<Layout> earlier;
  JobSeal seal = 0;
  /// Set if the call is too old to tell from a late copy. Repeat it with this as its `since`.
  std::optional<JobId> since;
  ADHEX_FIELDS(id, queue, saved, missing, removed, earlier, seal, since)
};

/// How a job is tied to the program that submits it.
struct Tie {
  bool attended = false;  ///< It is cancelled once nobody has waited for it for a while.
  bool pauses = false;    ///< See protocol/pause.hpp. Such a job is attended too.
  /// If that job is paused, and differs only in its cotangents, this one takes its place and its
  /// id.
  JobId resumes = 0;
  JobSeal seal = 0;  ///< Of that job.
  std::optional<ArchiveUse>
      archive;  ///< By which a later job of that program goes on from this one.
  ADHEX_FIELDS(attended, pauses, resumes, seal, archive)
};

/// Answered once the job is recorded and its inputs are on two machines.
struct Submit {
  using Reply = Submitted;
  std::string token;  ///< Random, and the same in each retry: one token never makes two jobs.
  std::string queue;
  Job job;
  /// Set if the token is a user's key, which may be used again once its job is removed: the last
  /// such job that the client knows of. So a late copy of a submission can't bring a removed job
  /// back.
  std::optional<JobId> after;
  Tie tie;
  /// The cluster's last job before the first try. A removed job's token is forgotten after a while,
  /// and a copy of its submission may be later still.
  std::optional<JobId> since;
  ADHEX_FIELDS(token, queue, job, after, tie, since)
};

struct RoomLent {
  bool is_lent = false;
  ADHEX_FIELDS(is_lent)
};

/// Asks whether so many bytes of inputs may be sent ahead of their job. They may while the disks
/// have several times the room, so that no job can come to lack it.
struct BorrowRoom {
  using Reply = RoomLent;
  std::uint32_t bytes = 0;
  ADHEX_FIELDS(bytes)
};

/// Answered as soon as the job is released, or else after `patience`. With any, it attends the job.
struct Status {
  using Reply = JobStatus;
  JobId id = 0;
  Duration patience{};
  bool look = false;       ///< If it is done, first look whether the nodes still have its arrays.
  bool or_paused = false;  ///< Answered as soon as it is paused, too.
  JobSeal seal = 0;
  ADHEX_FIELDS(id, patience, look, or_paused, seal)
};

struct GetCluster {
  using Reply = ClusterStatus;
  ADHEX_FIELDS()
};

struct Result {
  JobSummary summary;
  Job job;
  /// A preview has only `manifest`, `outputs`, `history`, `recoveries`, `loss` and `misfit`, and
  /// its pieces go once the fit has saved a later iteration.
  Outcome outcome;
  bool preview = false;
  JobSeal seal = 0;
  ADHEX_FIELDS(summary, job, outcome, preview, seal)
};

/// Rejected unless the job is released and done: as `refused` if it was refused or cancelled.
struct GetResult {
  using Reply = Result;
  JobId id = 0;
  bool preview = false;  ///< Take a fit's last finished iteration if it is not released yet.
  JobSeal seal = 0;
  bool paused = false;  ///< If it is paused, take its forward pass's outputs, as a whole result.
  ADHEX_FIELDS(id, preview, seal, paused)
};

struct Released {
  std::vector<JobSummary> jobs;  ///< By sequence; at most limits::results_per_reply.
  std::uint64_t held = 0;  ///< Jobs that have ended, and are not listed until `held_behind` has.
  JobId held_behind = 0;
  std::uint64_t life = 0;  ///< ClusterLife::id
  ADHEX_FIELDS(jobs, held, held_behind, life)
};

/// Released results. If there is none past `after`, it waits for one for at most `patience`.
struct ListResults {
  using Reply = Released;
  /// Without one: all queues that the caller may read, up to their first unfinished job.
  std::optional<std::string> queue;
  JobId after = 0;
  Duration patience{};
  std::uint64_t life = 0;  ///< If not 0, that of the reply which gave `after`.
  ADHEX_FIELDS(queue, after, patience, life)
};

struct ChangeJob {
  using Reply = JobSummary;  ///< After the change. A job that had ended stays as it was.
  enum class Action : std::uint8_t {
    cancel,
    stop,    ///< Ends a fit at its last finished iteration.
    remove,  ///< Forgets a released job, and frees its pieces.
    /// Has the job save where it stands, archives that, and cancels it. It is refused instead if
    /// that fails. A new leader does not know of this call, so repeat it until the job has ended.
    park,
    begin_archiving,  ///< See ArchiveUse::Keeps. A new leader does not know of this call either.
  };
  JobId id = 0;
  Action action = Action::cancel;
  JobSeal seal = 0;
  ADHEX_FIELDS(id, action, seal)
};

/// For the operator only.
struct ChangeNode {
  using Reply = Done;
  enum class Action : std::uint8_t {
    drain,   ///< Moves its blocks, pieces and records elsewhere.
    resume,  ///< Ends a drain.
    forget,  ///< Says that a node that is down or drained is gone for good.
  };
  NodeName node;
  Action action = Action::drain;
  /// The node's `changes` that the caller saw. So a late copy of a call can't undo a later call.
  std::optional<std::uint64_t> after;
  ADHEX_FIELDS(node, action, after)
};

/// From a node that can't find a piece for a client. It is answered once the cluster's archive, if
/// there is one, has given what it has of the job.
struct RecallPieces {
  using Reply = Done;
  JobId id = 0;
  ADHEX_FIELDS(id)
};

using Request = std::variant<GetView, Submit, Status, GetCluster, GetResult, ListResults, ChangeJob,
                             ChangeNode, RecallPieces, BorrowRoom>;

struct Rejected {
  FailureKind kind = FailureKind::other;
  std::string message;
  ADHEX_FIELDS(kind, message)
};

/// The call may or may not have taken effect. Repeat it, on another node if this goes on.
struct Unavailable {
  std::string reason;  ///< In words for the user.
  ADHEX_FIELDS(reason)
};

using Reply = std::variant<Rejected, Unavailable, Done, View, Submitted, JobStatus, ClusterStatus,
                           Result, Released, JobSummary, RoomLent>;

Bytes encode_request(const Request& request);
Request decode_request(const Bytes& bytes);
Bytes encode_reply(const Reply& reply);
Reply decode_reply(const Bytes& bytes);

/// How long the leader may hold the request back on purpose.
Duration patience_of(const Request& request);

/// Throws a Rejected as a Failure. For Unavailable it returns nothing, and fills `reason`.
template <class Call>
std::optional<typename Call::Reply> read_reply(const Bytes& bytes, std::string* reason = nullptr) {
  Reply reply = decode_reply(bytes);
  if (auto* answer = std::get_if<typename Call::Reply>(&reply)) return std::move(*answer);
  if (auto* rejected = std::get_if<Rejected>(&reply)) {
    throw Failure(rejected->kind, rejected->message);
  }
  const auto* unavailable = std::get_if<Unavailable>(&reply);
  if (unavailable == nullptr) fail("the cluster's reply does not match the request");
  if (reason != nullptr) *reason = unavailable->reason;
  return std::nullopt;
}

}  // namespace adhex::jobs
