// One term of leading: it loads the records, adopts the jobs that are running, and then answers
// nodes and clients until it is deposed.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "control/backlog.hpp"
#include "control/local_services.hpp"
#include "control/node_settings.hpp"
#include "control/recorder.hpp"
#include "membership/heartbeat_tree.hpp"
#include "queues/spec_reader.hpp"
#include "timeline/copies.hpp"

namespace adhex::leader {

class Leader {
 public:
  struct Context {
    Host& host;
    const control::NodeSettings& settings;
    Records& records;
    control::LocalServices& services;
    membership::HeartbeatTree& tree;
    const timeline::Copies& timelines;
  };
  /// `previous` led before, and fell silent. Once `ended` has run, destroy the leader in a later
  /// event. It gets the reason if the records can't be read.
  Leader(Context context, const control::LeaderId& self, NodeName previous,
         std::function<void(const std::optional<std::string>& obstacle)> ended);
  ~Leader();

  std::uint64_t term() const { return self_.term; }
  bool serves() const { return parts_ != nullptr; }
  /// Ignores what is not meant for a leader.
  void receive(const NodeName& from, const control::Message& message);

 private:
  class Parts;
  struct Early {
    Duration came;
    NodeName from;
    control::Message message;
  };
  void load();
  void read(std::vector<Record> records);
  /// If the step fails, so does the term.
  void open_by(Callback step);
  void end_for(const std::string& obstacle);
  void end_if_still_leading(const std::string& obstacle);
  void adopt_jobs();
  void adopt(JobId id);
  void start_serving();

  Context context_;
  control::LeaderId self_;
  NodeName previous_;
  std::function<void(const std::optional<std::string>&)> ended_;
  control::Recorder recorder_;
  control::Publisher publisher_;
  queues::JobTable job_table_;
  queues::SpecReader specs_;
  std::size_t record_count_ = 0;
  std::vector<Record> cluster_records_;  ///< Those that are of no job.
  std::unique_ptr<Parts> parts_;
  std::deque<Early> early_;
  control::Backlog opening_;
  Lifetime lifetime_;
};

}  // namespace adhex::leader
