// Answers clients' calls on the leader. Every reply, even "no such job", waits until the state
// that it was read from is recorded and this node is known to have led after the call came.
// Calls are served in slices, and users take turns.
#pragma once

#include <map>
#include <set>

#include "archive/archiver.hpp"
#include "archive/cluster/cluster_archive.hpp"
#include "control/backlog.hpp"
#include "control/local_services.hpp"
#include "control/node_settings.hpp"
#include "leader/status_builder.hpp"
#include "protocol/job_calls.hpp"
#include "queues/attendance.hpp"
#include "queues/named_inputs.hpp"
#include "queues/spec_reader.hpp"
#include "recovery/epochs.hpp"

namespace adhex::leader {

class CallHandler {
 public:
  struct Parts {
    Host& host;
    const control::NodeSettings& settings;
    Records& records;
    control::Recorder& recorder;
    control::Publisher& publisher;
    control::LocalServices& services;
    const control::ClusterState& state;
    membership::MemberTable& members;
    queues::JobTable& job_table;
    recovery::Epochs& epochs;
    queues::NamedInputs& named_inputs;
    const StatusBuilder& status_builder;
    queues::ResultReader& results;
    queues::LostResults& lost_results;
    archive::Archiver& archiver;
    queues::SpecReader& specs;
    std::optional<archive::ClusterArchive>& cluster_archive;
  };
  explicit CallHandler(Parts parts);

  void receive(const NodeName& from, const control::Call& call);
  /// Has the calls that wait for a change look again.
  void wake() { wake_.pull(); }

 private:
  /// A node, and its number for the call.
  using Ticket = std::pair<NodeName, std::uint64_t>;
  struct Open {
    Ticket ticket;
    User user;
    jobs::Request request;
    bool patient = false;  ///< Whether it may still wait for a change.
    bool busy = false;     ///< Whether something that it started will answer it.
    bool due = false;      ///< Whether a look at it is in the backlog.
    bool looked = false;   ///< Whether the job's arrays have been looked for.
    bool is_large = false;
    std::uint64_t job_fingerprint = 0;            ///< Of a submission's job, as it came.
    std::shared_ptr<const control::Ahead> ahead;  ///< The parts of its job.
  };
  /// Nothing: the call waits, or is busy.
  using Served = std::optional<jobs::Reply>;
  using Step = std::function<Served(Open&)>;

  void read(const Ticket& ticket, const control::Call& call);
  void attempt_now(const Ticket& ticket, const Step& step);
  /// These two wait in the backlog.
  void attempt(const Ticket& ticket, Step step);
  void attempt(const Ticket& ticket);
  JobSeal seal_of(const control::JobRecord& record) const;
  const control::JobRecord& readable(const User& user, JobId id, JobSeal seal) const;
  const placement::LiveJob* paused(JobId id) const;
  Served load_result(Open& open, JobId id,
                     std::function<jobs::Reply(const control::ResultRecord&)> make_reply);
  void check_fits(const Job& job) const;
  Served repeat(Open& open, const control::JobRecord& made);
  const control::JobRecord* resume(const User& user, const jobs::Submit& call);
  jobs::Reply ask_for_inputs(const jobs::Submit& call, const std::string& queue,
                             std::vector<Hash> missing);
  Served take_once_written(Open& open, std::vector<Hash> missing);
  jobs::Reply take(const Open& open, std::vector<Hash> missing, bool same_job = false);

  Served serve(Open& open);
  Served serve(Open& open, const jobs::GetView& call);
  Served serve(Open& open, const jobs::Submit& call);
  Served serve(Open& open, const jobs::Status& call);
  Served serve(Open& open, const jobs::GetCluster& call) const;
  Served serve(Open& open, const jobs::GetResult& call);
  Served serve(Open& open, const jobs::ListResults& call) const;
  Served serve(Open& open, const jobs::ChangeJob& call);
  Served serve(Open& open, const jobs::ChangeNode& call);
  Served serve(Open& open, const jobs::RecallPieces& call);
  Served serve(Open& open, const jobs::BorrowRoom& call);

  Parts context_;
  queues::Attendance attendance_;
  std::set<Ticket> unread_;
  std::map<Ticket, Open> open_;
  control::Backlog backlog_;
  control::Trigger wake_;
  Lifetime lifetime_;
};

}  // namespace adhex::leader
