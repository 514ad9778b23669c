// A node's part of the control plane: it finds the leader, passes the leader's word on to the
// workshop, and, on a keeper, leads when it is elected.
#pragma once

#include <memory>

#include "control/applicant.hpp"
#include "control/driver_link.hpp"
#include "control/election.hpp"
#include "control/gateway.hpp"
#include "control/leader.hpp"
#include "control/vitals.hpp"

namespace adhex::control {

class Agent {
 public:
  /// It does not call `workshop` before the next event.
  Agent(Host& host, Records& records, NodeSettings settings, Workshop& workshop);

  driver::Leadership& leadership() { return driver_link_; }
  /// For the workshop, so that its traffic shows a slow disk or link.
  Host& watched_host() { return vitals_; }
  /// `answer` does not run if the leader can't be reached.
  void may_read(const User& user, JobId job, std::function<void(bool)> answer);
  void fetch_job(const User& user, JobId job, std::function<void(std::optional<Job>)> answer);
  void fetch_view(std::function<void(std::optional<View>)> answer);
  const View& view() const { return *view_; }
  bool leads() const { return leader_ && leader_->serves(); }

 private:
  void receive(const NodeName& from, const Message& message);
  void pass_on(const NodeName& from, Probe probe);
  void pass_on(const NodeName& from, Review review);
  void take_news(const Bulletin& news);
  void obey(const Word& word);
  void follow_new_leader();
  void lead(const LeaderId& self, const NodeName& previous);
  void step_down(std::uint64_t term, const std::string& obstacle);
  void review();

  Host& host_;
  Records& records_;
  NodeSettings settings_;
  Workshop& workshop_;
  std::shared_ptr<const View> view_ = std::make_shared<View>();
  Relay relay_;
  Applicant applicant_;
  Vitals vitals_;
  DriverLink driver_link_;
  Gateway gateway_;
  Election election_;
  std::unique_ptr<Leader> leader_;
  Lifetime lifetime_;
};

}  // namespace adhex::control
