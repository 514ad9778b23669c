// The leader's dealings with drivers. A job has at most one active epoch, and only that one can
// record a save or an outcome. Any fault ends it; the scheduler then begins the next.
#pragma once

#include "leader/job_table.hpp"
#include "membership/failure_detector.hpp"

namespace adhex::control {

class Epochs {
 public:
  Epochs(Host& host, Recorder& recorder, Publisher& publisher, MemberTable& members,
         FailureDetector& detector, JobTable& job_table);

  void begin(LiveJob& live, Placement placement, std::vector<Share> shares);
  /// Asks the driver to end its epoch after its next save.
  void yield(LiveJob& live, const std::string& cause);
  /// The same without waiting: the job goes back to its last save.
  void move_now(LiveJob& live, const std::string& cause);
  /// Tells the driver what the leader wishes of it, if anything.
  void send_order(const LiveJob& live);
  /// Gives a paused driver the cotangents that its job has now.
  void resume(const LiveJob& live);
  /// Ends every epoch that has blocks on the node.
  void lose(const NodeName& node, const std::string& cause, Duration ago);
  /// Ends every epoch that has blocks on both of its nodes.
  void lose_link(const Link& link);
  /// A node that was marked down was only paused. If a job has saved nothing between two faults,
  /// such pauses are waited out for a while.
  void welcome_back(const NodeName& node, Duration marked_down_ago);
  void receive(const NodeName& from, const Report& report);

 private:
  void tick();
  void assign(JobId id, Epoch epoch);
  void interrupt(LiveJob& live, const std::string& cause, Duration ago);
  void hear(LiveJob& live, const Standing& standing);
  void take(LiveJob& live, const NodeName& from, const Progress& progress);
  void take(LiveJob& live, const Trouble& trouble);
  void take(LiveJob& live, const Paused& paused);
  bool avoid(LiveJob& live, const NodeName& node);
  void measure(const LiveJob& live);

  Host& host_;
  Recorder& recorder_;
  Publisher& publisher_;
  MemberTable& members_;
  FailureDetector& detector_;
  JobTable& job_table_;
  Lifetime lifetime_;
};

}  // namespace adhex::control
