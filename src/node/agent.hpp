// A node's part of the control plane: it finds the leader, passes the leader's notices on to the
// local services, and, on a keeper, leads when it is elected.
#pragma once

#include <memory>

#include "leader/leader.hpp"
#include "membership/copy_watch.hpp"
#include "membership/election.hpp"
#include "membership/health_monitor.hpp"
#include "membership/joiner.hpp"
#include "membership/line_host.hpp"
#include "membership/link_trials.hpp"
#include "membership/packet_check.hpp"
#include "membership/reach_check.hpp"
#include "membership/speed_trials.hpp"
#include "membership/warm_links.hpp"
#include "node/call_forwarder.hpp"
#include "node/driver_link.hpp"

namespace adhex::node {

class Agent {
 public:
  /// It does not call `services` before the next event.
  Agent(Host& host, Records& records, control::NodeSettings settings,
        control::LocalServices& services);

  driver::Leadership& leadership() { return driver_link_; }
  /// For the local services, so that their traffic shows a slow disk or link.
  Host& monitored_host() { return monitor_; }
  /// `answer` does not run if the leader can't be reached.
  void may_read(const User& user, JobId job, std::function<void(bool)> answer);
  void fetch_job(const User& user, JobId job, std::function<void(std::optional<Job>)> answer);
  void fetch_view(std::function<void(std::optional<View>)> answer);
  void recall(JobId job, std::function<void(bool)> answer);
  /// The store's shortfall may have changed.
  void report_copies() { copy_reporter_.wake(); }
  void take_notice(Duration length) { joiner_.take_notice(length); }
  bool owes_copies() const { return joiner_.owes_copies(); }
  const View& view() const { return *view_; }
  bool has_leader() const { return joiner_.admitted() && !tree_.orphaned(); }
  void introduce(const NodeName& node, const std::string& address);
  bool leads() const { return leader_ && leader_->serves(); }

 private:
  void receive(const NodeName& from, const control::Message& message);
  void run_errand(const NodeName& leader, const control::ArchiveOrder& order);
  void unwrap(const NodeName& from, const control::InLine& wrapped);
  void pass_on(const NodeName& from, control::Probe probe);
  void pass_on(const NodeName& from, control::Review review);
  /// Takes it one step up the tree, or to the leader here.
  template <class Report>
  void pass_up(const NodeName& from, Report report);
  void take_news(const control::StateUpdate& news);
  void obey(const control::JobNotice& notice);
  void hear_of(const control::LeaderId& leader);
  void follow_new_leader();
  void leave_line();
  void lead(const control::LeaderId& self, const NodeName& previous);
  void step_down(std::uint64_t term, const std::optional<std::string>& obstacle);
  void review();
  void admit_to_losing_packets();
  void give_way(const NodeName& keeper);

  membership::LineHost host_;
  Records& records_;
  control::NodeSettings settings_;
  control::LocalServices& services_;
  std::shared_ptr<const View> view_ = std::make_shared<View>();
  membership::HeartbeatTree tree_;
  membership::Joiner joiner_;
  membership::HealthMonitor monitor_;
  membership::PacketCheck packet_check_;
  membership::PassedLaps passed_laps_;
  membership::ReachCheck reach_check_;
  membership::WarmLinks warm_links_;
  membership::CopyReporter copy_reporter_;
  membership::SpeedTrials speed_trials_;
  DriverLink driver_link_;
  CallForwarder forwarder_;
  membership::Election election_;
  std::unique_ptr<leader::Leader> leader_;
  Lifetime lifetime_;
};

}  // namespace adhex::node
