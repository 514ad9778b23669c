// One node's way to a table that all keepers share. It can fail as Records may.
#pragma once

#include "control/memory_records.hpp"
#include "sim/sim_host.hpp"

namespace adhex::node {

struct SharedTable {
  control::RecordTable table;
  std::vector<NodeName> keepers;
  /// The share of commits whose outcome is unknown. Half of these take effect, some much later.
  double unknown = 0;
  std::set<NodeName> shut_out;
  std::uint64_t commits = 0;
  std::map<std::string, int> loads;  ///< By prefix.
  /// If it is set, a commit takes effect only once its bytes have come.
  std::optional<std::int64_t> bytes_per_second;
  /// Until then only peeks are answered, as while etcd elects. Waiting commits then race.
  Duration stalled_until{};
  bool lone = false;
  std::set<NodeName> replaced;
  std::map<NodeName, Line> lines;  ///< That each node knows of.
};

class FlakyRecords final : public Records {
 public:
  FlakyRecords(sim::World& world, Host& host, SharedTable& shared)
      : world_(world), host_(host), shared_(shared) {}

  bool is_keeper() const override { return std::ranges::count(shared_.keepers, host_.name()) > 0; }

  void load(const std::string& prefix,
            std::function<void(std::optional<std::vector<Record>>)> done) override {
    if (stall() > Duration{}) return host_.after(stall(), [=] { done(std::nullopt); });
    peek(prefix, std::move(done));
  }
  void peek(const std::string& prefix,
            std::function<void(std::optional<std::vector<Record>>)> done) override {
    ++shared_.loads[prefix];
    const auto found = reachable() ? std::optional(shared_.table.load(prefix)) : std::nullopt;
    host_.after(delay(), [=] { done(found); });
  }

  void commit(Transaction transaction, std::function<void(Committed)> done) override {
    ++shared_.commits;
    if (stall() > Duration{})
      return host_.after(stall() + 30 * delay(), [=, this] { take(transaction, done); });
    if (!shared_.bytes_per_second) return take(transaction, done);
    std::int64_t bytes = 0;
    for (const Record& put : transaction.puts) bytes += static_cast<std::int64_t>(put.value.size());
    host_.after(Duration(1s) * bytes / *shared_.bytes_per_second,
                [=, this] { take(transaction, done); });
  }

  Line line() const override { return shared_.lines[host_.name()]; }
  bool follows(const Line& other) const override {
    return other.leads_to(line().marks) || kin_of(other.marks, line().marks) == Kin::later;
  }
  void set_view(const View& /*view*/) override {}
  RecordsHealth health() const override {
    return {.keepers = shared_.keepers, .lone = shared_.lone, .replaced = shared_.replaced};
  }

 private:
  void take(const Transaction& transaction, const std::function<void(Committed)>& done) {
    Committed committed;
    if (reachable() && !world_.random.chance(shared_.unknown)) {
      committed = shared_.table.commit(transaction);
    } else if (reachable() && world_.random.chance(0.5)) {
      const Duration late = world_.random.chance(0.5) ? Duration{} : 100 * delay();
      world_.after(late, [&table = shared_.table, transaction] { table.commit(transaction); });
    }
    host_.after(delay(), [=] { done(committed); });
  }

  Duration stall() const { return shared_.stalled_until - world_.now(); }
  Duration delay() { return Duration(1000) + world_.random.up_to(Duration(3000)); }
  bool reachable() const {
    const NodeName& name = host_.name();
    return !shared_.shut_out.contains(name) && !world_.network.mute.contains(name) &&
           !world_.network.deaf.contains(name);
  }

  sim::World& world_;
  Host& host_;
  SharedTable& shared_;
};

}  // namespace adhex::node
