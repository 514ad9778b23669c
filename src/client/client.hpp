// What a user can do with a cluster. The command and the Python package both go through here.
//
//   Client client(os::read_config("cluster.toml"), patience);
//   const JobId id = client.submit(client.prepare(formats::read_job_file("job.toml"))).id;
//   client.wait(id);
//   client.write_result(id, "result");
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "client/link.hpp"
#include "client/local_cluster.hpp"
#include "client/submission.hpp"
#include "formats/result_folder.hpp"

namespace adhex::client {

struct Accepted : jobs::Submitted {
  std::uint64_t uploaded_bytes = 0;
};

struct Download {
  /// Take a running fit's last finished iteration.
  bool preview = false;
  formats::ArrayFormat format = formats::ArrayFormat::npy;
  /// Take a result whose doubts are not accepted, with a note of each.
  bool even_if_doubted = false;
};

/// 128 random bits, in hexadecimal.
std::string random_key();

/// A new queue of the caller's, whose jobs wait for no others.
std::string private_queue();

class Client {
 public:
  Client(const os::ClusterConfig& cluster, Patience patience);
  /// Its waits end once the cluster's processes can't finish a job. `cluster` must outlive it.
  Client(LocalCluster& cluster, Patience patience);

  /// Reads and checks the job's inputs, unless its grid shows that this cluster is far too small.
  Submission prepare(formats::JobFile file);

  /// Returns once the job and its inputs are on two machines. One `key` never makes two jobs, so a
  /// submission whose answer was lost can be made again. Without one, each call is a new job.
  Accepted submit(const Submission& submission, const std::string& queue = {},
                  const std::string& key = {}, const jobs::Tie& tie = {});

  /// Submits a released job again, as it was settled and with the inputs that the cluster keeps.
  Accepted rerun(JobId id, const std::string& queue = {});

  using Watcher = std::function<void(const JobStatus&)>;
  /// Returns as soon as the job is released. `watcher` hears of it a few times a second.
  /// Inputs that a temporary cluster loses with its nodes are sent again from `source`.
  JobStatus wait(JobId id, const Watcher& watcher = {}, const Submission* source = nullptr,
                 bool or_paused = false);

  /// Counts as waiting for the job, for a caller that is busy with its arrays.
  void attend(JobId id);

  /// Lends `use` a released job's result, whose pieces are fetched as they are asked for. A preview
  /// that a later iteration overtakes is lent again. Throws a refused Failure if there is none.
  void with_result(JobId id, bool preview, const std::function<void(formats::Result&)>& use,
                   bool even_if_doubted = false);
  formats::Result write_result(JobId id, const std::filesystem::path& folder,
                               const Download& download = {});

  /// Told how many jobs have ended, but are not released until the job `behind` has.
  using Held = std::function<void(std::uint64_t count, JobId behind)>;
  /// Gives `each` the released jobs after `after`, in order; with `follow`, for ever.
  void results(const std::optional<std::string>& queue, JobId after, bool follow,
               const std::function<void(const JobSummary&)>& each, const Held& held = {});

  /// Cancels the job if it has not ended, and forgets it. No job before it may be running.
  void discard(JobId id);

  /// Returns once `count` nodes are up.
  void await_nodes(std::size_t count);

  JobStatus status(JobId id) { return link_.call(jobs::Status{.id = id, .look = true}); }
  ClusterStatus status() { return link_.call(jobs::GetCluster{}); }
  JobSummary change(JobId id, jobs::ChangeJob::Action action) {
    return link_.call(jobs::ChangeJob{id, action});
  }
  void change(const NodeName& node, jobs::ChangeNode::Action action) {
    link_.call(jobs::ChangeNode{node, action});
  }

  int streams() const { return link_.streams(); }

 private:
  formats::Result attach_pieces(jobs::Result record);

  std::vector<Capacity> capacities();
  void forget_ended_nodes(const Submission* source);

  Link link_;
  std::size_t first_nodes_;  ///< Those that the cluster was made with, and that compute.
  LocalCluster* local_ = nullptr;
};

}  // namespace adhex::client
