// One job from submission to result, on a temporary cluster or on a lasting one. Neither keeps
// anything of it afterwards, unless a lasting one has a result that the user lacks.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "app/kept_progress.hpp"
#include "app/waiting.hpp"
#include "client/local_cluster.hpp"

namespace adhex::app {

struct SessionOptions : ClientOptions {
  int nodes = 0;  ///< 0 if --nodes was not given.
  int threads = 0;
  // As in LocalNodes:
  bool slurm = false;
  NodeName only_machine;

  /// --nodes and --threads win over a cluster that the environment names.
  bool is_local() const { return cluster.empty() || nodes > 0 || threads > 0; }
  client::LocalNodes local_nodes() const;
  /// What each node has that would run a job. On Slurm that is not known ahead, and it is empty.
  std::vector<Capacity> capacities() const;
  /// Reads the job's inputs, unless its grid alone shows that it can't fit.
  client::Submission prepare(formats::JobFile file) const;
};

/// Adds --nodes and --threads.
void add_node_options(CLI::App& command, SessionOptions& options);

class Session {
 public:
  /// Submits the job. On a lasting cluster it gets a queue of its own, so it waits for no other.
  /// `submission` must outlive the session, as must `progress`, which stands in for an archive.
  Session(const SessionOptions& options, const client::Submission& submission,
          const std::optional<ArchiveUse>& archive = {}, KeptProgress* progress = nullptr);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  /// Waits, with progress. A job that was cancelled while this process was away is submitted again.
  void wait();
  /// These throw a refused Failure if the job gives no result.
  formats::Result result();
  formats::Result write_result(const std::filesystem::path& folder, formats::ArrayFormat format);
  /// The result, if another run of the job has written it to `folder`.
  std::optional<formats::Result> result_in(const std::filesystem::path& folder,
                                           formats::ArrayFormat format);
  /// After an interrupt: ends the job, a fit at its last finished iteration, and waits for its
  /// result. Returns false at once if there will be none.
  bool stop();
  /// In place of stop(), for a job with an archive: see Client::park(). A temporary cluster goes
  /// with this process, so if that takes long, it writes a fit's preview meanwhile.
  JobSummary park(const std::filesystem::path& folder, formats::ArrayFormat format);
  /// For a job that gives no result: writes a fit's last finished iteration beside `folder`, and
  /// returns a sentence on that. It is empty if there is no such iteration.
  std::string write_preview(const std::filesystem::path& folder, formats::ArrayFormat format);
  /// Once the archive or the result has made it needless.
  void remove_preview();

 private:
  struct Preview {
    std::filesystem::path place;
    std::size_t iterations;
  };

  void submit();

  const client::Submission& submission_;
  KeptProgress* progress_;
  std::unique_ptr<client::LocalCluster> local_;
  os::ClusterConfig config_;
  client::Client client_;
  client::JobRef job_;
  std::vector<client::JobRef> abandoned_;  ///< They may have iterations that the archive lacks.
  client::Client::Watcher display_;
  jobs::Tie tie_;
  bool is_stopped_ = false;
  bool delivered_ = false;
  std::optional<Preview> preview_;  ///< The last that was written.
};

}  // namespace adhex::app
