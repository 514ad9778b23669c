// What a user can do with a cluster. The command and the Python package both go through here.
//
//   Client client(os::read_config("cluster.toml"), patience);
//   const JobRef job = client.submit(client.prepare(setup::read_job_file("job.toml"))).job();
//   client.wait(job);
//   client.write_result(job, "result");
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>

#include "client/link.hpp"
#include "client/local_cluster.hpp"
#include "client/submission.hpp"
#include "client/survivors.hpp"
#include "formats/result_folder.hpp"

namespace adhex::client {

struct JobRef {
  JobId id = 0;
  JobSeal seal = 0;
};

struct Accepted : jobs::Submitted {
  std::uint64_t uploaded_bytes = 0;

  JobRef job() const { return {id, seal}; }
};

struct Download {
  /// Take a running fit's last finished iteration.
  bool preview = false;
  formats::ArrayFormat format = formats::ArrayFormat::npy;
  /// Take a result whose doubts are not accepted, with a note of each.
  bool even_if_doubted = false;
  /// Take a paused job's forward pass.
  bool paused = false;
};

/// 128 random bits, in hexadecimal.
std::string random_key();

/// A new queue of the caller's, whose jobs wait for no others.
std::string private_queue();

class Client {
 public:
  /// On a temporary cluster, a call ends once the processes that it needs have ended.
  Client(const os::ClusterConfig& cluster, Patience patience);
  /// `cluster` must outlive it.
  Client(LocalCluster& cluster, Patience patience);

  /// Reads and checks the job's inputs, unless its grid shows that this cluster is far too small.
  /// Those of a large job are sent meanwhile.
  Submission prepare(formats::JobFile file);

  /// Returns once the job and its inputs are on two machines. One `key` never makes two jobs, so a
  /// submission whose answer was lost can be made again. Without one, each call is a new job.
  Accepted submit(const Submission& submission, const std::string& queue = {},
                  const std::string& key = {}, const jobs::Tie& tie = {});

  /// Submits a released job again, as it was settled and with the inputs that the cluster keeps.
  Accepted rerun(JobRef job, const std::string& queue = {});

  using Watcher = std::function<void(const JobStatus&)>;
  /// Returns as soon as the job is released. `watcher` hears of it a few times a second.
  /// Inputs that a temporary cluster loses with its nodes are sent again from `source`.
  JobStatus wait(JobRef job, const Watcher& watcher = {}, const Submission* source = nullptr,
                 bool or_paused = false);

  /// Counts as waiting for the job, for a caller that is busy with its arrays.
  void attend(JobRef job);

  /// Lends `use` a released job's result, whose pieces are fetched as they are asked for. A preview
  /// that a later iteration overtakes is lent again. Throws a refused Failure if there is none.
  void with_result(JobRef job, const Download& download,
                   const std::function<void(formats::Result&)>& use);
  formats::Result write_result(JobRef job, const std::filesystem::path& folder,
                               const Download& download = {});

  /// Told how many jobs have ended, but are not released until the job `behind` has.
  using Held = std::function<void(std::uint64_t count, JobId behind)>;
  /// Gives `each` the released jobs after `after`, in order; with `follow`, for ever.
  void results(const std::optional<std::string>& queue, JobId after, bool follow,
               const std::function<void(const JobSummary&)>& each, const Held& held = {});

  /// For a job that ran for this caller alone: cancels it if it runs, and has the cluster forget
  /// it. But if the caller `lacks` what it has made, a result or a preview stays, and a fit with a
  /// finished iteration is asked to stop. Returns whether there is such a thing to fetch.
  bool end(JobRef job, bool lacks);

  /// Has a job with an archive save where it stands, and waits until that is archived and the job
  /// has ended: cancelled, or refused if the archive failed. It may also have finished meanwhile.
  ///
  /// Nothing tells in time whether a slow write will end well, and a notice may have only 30 s. So
  /// with `or_preview` it returns nothing after 20 s, if a fit's iterations would go with a
  /// temporary cluster. The caller writes the preview, and calls again.
  std::optional<JobStatus> park(JobRef job, const Watcher& watcher, const Submission* source,
                                bool or_preview);

  /// Returns once `count` nodes are up, but for those of a temporary cluster that have ended.
  void await_nodes(std::size_t count);

  JobStatus status(JobRef job) {
    return link_.call(jobs::Status{.id = job.id, .look = true, .seal = job.seal});
  }
  ClusterStatus status() { return link_.call(jobs::GetCluster{}); }
  JobSummary change(JobRef job, jobs::ChangeJob::Action action) {
    return link_.call(jobs::ChangeJob{job.id, action, job.seal});
  }
  void change(const NodeName& node, jobs::ChangeNode::Action action);

  /// The threads that fetch and write a result.
  int streams() const;
  /// For the calls from now on: see Patience::timeout.
  void set_timeout(std::optional<Duration> timeout) { link_.set_timeout(timeout); }

 private:
  class Computing;

  Patience hoping(Patience patience);
  formats::Result attach_pieces(jobs::Result record, const jobs::GetResult& request);
  Callback when_unreachable(Callback check_record);

  std::vector<Capacity> capacities();
  std::set<Hash> last_inputs();
  void forget_ended_nodes(const Submission* source);

  std::atomic<int> computing_ = 0;  ///< Calls under way that need nodes which can run a job.
  LocalCluster* local_ = nullptr;
  Survivors survivors_;
  Link link_;
  std::size_t first_nodes_;  ///< Those that the cluster was made with, and that compute.
  std::mutex mutex_;
  decltype(Job::inputs)
      last_inputs_;  ///< Of the last job that it submitted. The mutex guards them.
};

}  // namespace adhex::client
