// Ties this node's drivers to whichever node leads: it starts and ends them, sends their
// heartbeats, and repeats their calls until they are answered or their epochs are over.
#pragma once

#include <map>

#include "control/local_services.hpp"
#include "control/timing.hpp"
#include "driver/drivers.hpp"
#include "membership/joiner.hpp"
#include "timeline/copies.hpp"

namespace adhex::node {

class DriverLink final : public driver::Leadership {
 public:
  DriverLink(Host& host, Duration period, const membership::Joiner& joiner, const Records& records,
             control::LocalServices& services);

  void record(JobId job, const Progress& progress, Callback recorded) override;
  void finish(JobId job, Epoch epoch, const Outcome& outcome) override;
  void suspect(JobId job, Epoch epoch, const std::vector<Trouble::Silence>& silences) override;
  void note(JobId job, Epoch epoch, const Awake& awake) override;
  void vouch(JobId job, Epoch epoch, const ItemVouchers& vouchers) override;
  void show(JobId job, Epoch epoch, const Outcome& shown,
            std::function<void(Inputs)> resumed) override;
  void give_up(JobId job, Epoch epoch, const std::string& reason) override;
  void report(JobId job, Epoch epoch, const Trouble& trouble) override;
  void keep(const TimelineCopy& copy) override;

  const timeline::Copies& timelines() const { return timelines_; }

  void receive(const TimelineCopy& copy);
  void receive(const control::Assign& assign);
  void receive(const control::Order& order);
  void receive(const control::Recorded& recorded);
  void receive(const control::Resume& resume);
  void receive(const control::JobNotice& notice);
  /// Tells a new leader everything at once.
  void repeat_all();
  void forget_jobs();

 private:
  struct Driven {
    control::Report report;
    Callback recorded;
    control::Backoff sending{300ms, 2s};  ///< Of the call, which may be large.
    bool has_stopped = false;
    std::function<void(Inputs)> resumed;
    Duration call_takes{};
  };
  Driven* find(JobId job, Epoch epoch);
  void call(JobId job, Epoch epoch, decltype(control::Report::call) call, Callback recorded = {});
  void fence(JobId job, Epoch epoch);
  void read_standings();
  void send_calls();
  void beat();

  Host& host_;
  const membership::Joiner& joiner_;
  const Records& records_;
  control::LocalServices& services_;
  timeline::Copies timelines_;
  std::map<JobId, Driven> driven_;
  /// For each job that was driven here lately, the lowest epoch that may still start, and when
  /// that was set. It keeps a repeated Assign from starting an epoch again.
  std::map<JobId, std::pair<Epoch, Duration>> fences_;
  control::Trigger send_soon_;
  Lifetime lifetime_;
};

}  // namespace adhex::node
