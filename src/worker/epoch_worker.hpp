// One node's part in one epoch of a job: its blocks, and its place in the tree of orders and
// reports.
#pragma once

#include "protocol/branches.hpp"
#include "worker/local_blocks.hpp"
#include "worker/sampler.hpp"

namespace adhex::worker {

class EpochWorker {
 public:
  /// `order` is the first, and `setup` is decoded from it.
  EpochWorker(Host& host, ReadAhead& pieces, NodeName parent, const Order& order, Setup setup,
              const Blocks& earlier, std::vector<EpochWork> earlier_work);

  Epoch epoch() const { return order_.epoch; }
  void obey(const Order& order);
  void hear(const NodeName& child, Report report);
  LocalBlocks& local() { return local_; }

  /// Whether the driver has been silent for so long that the epoch must be over.
  bool abandoned() const { return host_.now() - last_order_ > 10 * setup_.silence; }

 private:
  void tick();
  void pass_order_down();
  /// Without the totals.
  Report gather();
  void send(Report report);
  /// Reports at once if there is something that the driver is waiting for.
  void report_news();

  Host& host_;
  NodeName parent_;
  Order order_;
  Setup setup_;
  std::size_t place_;
  Branches branches_;
  timeline::JobClock clock_;
  LocalBlocks local_;
  Sampler sampler_;
  std::vector<EpochWork> earlier_work_;
  Duration last_order_;
  LateTicks late_;
  Report last_report_;
  std::uint32_t summed_ = 0;  ///< As the parent has said.
  Repeats totals_sent_;
  Lifetime lifetime_;
};

}  // namespace adhex::worker
