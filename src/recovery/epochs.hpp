// The leader's dealings with drivers. A job has at most one active epoch, and only that one can
// record a save or an outcome. Any fault ends it; the scheduler then begins the next.
#pragma once

#include "membership/failure_detector.hpp"
#include "queues/job_table.hpp"
#include "recovery/second_copies.hpp"
#include "timeline/copies.hpp"

namespace adhex::recovery {

class Epochs {
 public:
  Epochs(Host& host, control::Recorder& recorder, control::Publisher& publisher,
         membership::MemberTable& members, SecondCopies& second_copies,
         membership::FailureDetector& detector, queues::JobTable& job_table,
         const timeline::Copies& timelines, bool temporary);

  void begin(placement::LiveJob& live, Placement placement, std::vector<Share> shares);
  /// Asks the driver to end its epoch at a save. That is called off if the job can't save.
  void yield(placement::LiveJob& live, const std::string& cause,
             std::optional<Placement> destination = {});
  /// The same, but the epoch ends `within` this time, saved or not.
  void force(placement::LiveJob& live, const std::string& cause, Duration within,
             std::optional<Placement> destination = {});
  /// As yield(), but no other job waits for it, and it may still be given another order.
  void start_saving(placement::LiveJob& live);
  /// The same without waiting: the job goes back to its last save.
  void move_now(placement::LiveJob& live, const std::string& cause, Placement destination);
  /// Ends the epoch of a stranded job. It stays stranded until its next, or until all is found.
  void set_aside(placement::LiveJob& live);
  /// Ends its epoch at once. Unless it `keeps_pass`, its unfinished beats begin again.
  void interrupt(placement::LiveJob& live, const std::string& cause, Duration ago,
                 bool keeps_pass = true);
  /// Tells the driver what the leader wishes of it, if anything.
  void send_order(const placement::LiveJob& live);
  /// Gives a paused driver the cotangents that its job has now. Any other gets them when it pauses,
  /// or with its assignment.
  void resume(const placement::LiveJob& live);
  /// Has the job go on from a save that it had gone back behind, and whose pieces are all back.
  void return_to(placement::LiveJob& live, const Progress& save);
  /// Ends every epoch that has blocks on the node.
  void lose(const NodeName& node, const std::string& cause, Duration ago);
  /// Ends every epoch that has blocks on both of its nodes.
  void lose_link(const membership::Link& link);
  /// A node that was marked down was only paused. If a job has saved nothing between two faults,
  /// such pauses are waited out for a while.
  void welcome_back(const NodeName& node, Duration marked_down_ago);
  /// The job's own code has ended the node's last process.
  void note_crash(const NodeName& node, JobId job);
  void receive(const NodeName& from, const control::Report& report);
  /// Shows the job's result, or its furthest save, if that has waited for copies and now has them.
  void show_if_copied(JobId id);

 private:
  void tick();
  void look_for_room_for_steps();
  void look_for_lost_copy(placement::LiveJob& live);
  void assign(JobId id, Epoch epoch);
  void hear(placement::LiveJob& live, const Standing& standing);
  void take(placement::LiveJob& live, const NodeName& from, const Progress& progress);
  void take(placement::LiveJob& live, const Trouble& trouble);
  void take(placement::LiveJob& live, const control::Paused& paused);
  void take(placement::LiveJob& live, const Outcome& outcome);
  bool has_lost_an_item(const placement::LiveJob& live) const;
  void finish_if_copied(placement::LiveJob& live);
  bool names_garbage(placement::LiveJob& live, const Manifest& manifest);
  bool is_refused_for(placement::LiveJob& live, const Trouble& trouble);
  void repeat_pass(placement::LiveJob& live, const Trouble& trouble);
  void bar_suspects(placement::LiveJob& live);
  bool avoid(placement::LiveJob& live, const NodeName& node);
  void blame_hang(placement::LiveJob& live);
  void leave_stuck_node(placement::LiveJob& live);
  void leave(placement::LiveJob& live, const NodeName& stuck, std::string_view why);

  Host& host_;
  control::Recorder& recorder_;
  control::Publisher& publisher_;
  membership::MemberTable& members_;
  SecondCopies& second_copies_;
  membership::FailureDetector& detector_;
  queues::JobTable& job_table_;
  const timeline::Copies& timelines_;
  bool temporary_;
  Lifetime lifetime_;
};

}  // namespace adhex::recovery
