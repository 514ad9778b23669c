// One node's way to a table that all keepers share. It can fail as Records may.
#pragma once

#include "control/memory_records.hpp"
#include "control/record_parts.hpp"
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
  /// If it is set, a load takes as long as its bytes do.
  std::optional<std::int64_t> loaded_bytes_per_second;
  /// Until then only peeks are answered, as while etcd elects. Waiting commits then race.
  Duration stalled_until{};
  bool lone = false;
  std::set<NodeName> replaced;
  std::map<NodeName, Line> lines;  ///< That each node knows of.
  int saved_by_an_old_view = 0;    ///< Or by none, so that the zones were not known.
};

class FlakyRecords final : public Records {
 public:
  FlakyRecords(sim::World& world, Host& host, SharedTable& shared)
      : world_(world), host_(host), shared_(shared) {}

  bool is_keeper() const override { return std::ranges::count(shared_.keepers, host_.name()) > 0; }

  void load(const std::string& prefix, control::Loaded done) override {
    load_all_but(prefix, {}, std::move(done));
  }
  void load_all_but(const std::string& prefix, const std::string& but,
                    control::Loaded done) override {
    if (stall() > Duration{}) return host_.after(stall(), [=] { done(std::nullopt); });
    read(prefix, but, done);
  }
  void peek(const std::string& prefix, control::Loaded done) override { read(prefix, {}, done); }

  void commit(Transaction transaction, std::function<void(Committed)> done) override {
    ++shared_.commits;
    if (stall() > Duration{})
      return host_.after(stall() + 30 * delay(), [=, this] { take(transaction, done); });
    if (!shared_.bytes_per_second) return take(transaction, done);
    host_.after(time_for(transaction.puts, *shared_.bytes_per_second),
                [=, this] { take(transaction, done); });
  }

  Line line() const override { return shared_.lines[host_.name()]; }
  bool follows(const Line& other) const override {
    return other.leads_to(line().marks) || kin_of(other.marks, line().marks) == Kin::later;
  }
  void set_view(const View& view) override { leader_in_view_ = view.leader; }
  void once_in_two_zones(const Callback& saved) override {
    if (leader_in_view_ != host_.name()) ++shared_.saved_by_an_old_view;
    saved();
  }
  RecordsHealth health() const override {
    return {.keepers = shared_.keepers, .lone = shared_.lone, .replaced = shared_.replaced};
  }

 private:
  static Duration time_for(const std::vector<Record>& records, std::int64_t bytes_per_second) {
    std::int64_t bytes = 0;
    for (const Record& record : records) bytes += static_cast<std::int64_t>(record.value.size());
    return Duration(1s) * bytes / bytes_per_second;
  }

  void read(const std::string& prefix, const std::string& but, const control::Loaded& done) {
    ++shared_.loads[prefix];
    auto found = reachable() ? std::optional(shared_.table.load(prefix)) : std::nullopt;
    if (found && !but.empty())
      std::erase_if(*found, [&](const Record& one) { return one.key.starts_with(prefix + but); });
    const auto& rate = shared_.loaded_bytes_per_second;
    host_.after(delay() + (found && rate ? time_for(*found, *rate) : 0s), [=] { done(found); });
  }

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
  NodeName leader_in_view_;
};

}  // namespace adhex::node
