// Records as etcd gives them: linearizable, slow at times, out of reach without a majority of the
// keepers, and with commits that take effect long after they were answered as unknown.
#pragma once

#include "control/memory_records.hpp"
#include "sim/sim_host.hpp"

namespace adhex::sim {

/// What all keepers share.
struct Quorum {
  std::vector<NodeName> keepers;
  control::RecordTable table;
  Duration latency{2'000};
  double unknown = 0;  ///< The share of calls that get no answer.
  /// Sees each transaction that has taken effect.
  std::function<void(const Transaction&)> committed;
};

class SimRecords final : public Records {
 public:
  SimRecords(World& world, SimHost& host, Quorum& quorum)
      : world_(world), host_(host), quorum_(quorum) {}

  bool is_keeper() const override;
  void load(const std::string& prefix,
            std::function<void(std::optional<std::vector<Record>>)> done) override;
  void commit(Transaction transaction, std::function<void(Committed)> done) override;
  void set_view(const View& /*view*/) override {}
  RecordsHealth health() const override { return {.keepers = quorum_.keepers}; }

 private:
  bool will_answer();
  Duration delay() { return world_.random.up_to(quorum_.latency); }

  World& world_;
  SimHost& host_;
  Quorum& quorum_;
  Lifetime lifetime_;
};

}  // namespace adhex::sim
