// Records on real etcd. Every node of a lasting cluster has a Keeper; on a few of them it runs an
// etcd member, under the rules of guard.hpp.
//
// Revisions only grow, even across a restart from disks or from a backup. Such a restart gives
// every record a new revision, so that conditions on older ones fail.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "os/config.hpp"
#include "os/real_host.hpp"
#include "protocol/records.hpp"

namespace adhex::etcd {

struct KeeperSettings {
  std::string address;         ///< The node's own. Its etcd listens on the next two ports.
  std::filesystem::path data;  ///< The node's data folder, of which `records/` is the Keeper's.
  /// How long the views must show a keeper down before another node takes its place.
  Duration patience = std::chrono::seconds(10);
  Duration scrub_period = std::chrono::seconds(30);
  bool is_named = false;      ///< See GuardSettings.
  bool has_had_name = false;  ///< Likewise.
  /// The node has guessed its name wrongly, and should start again with this one.
  std::function<void(const NodeName&)> take_name = [](const NodeName& /*name*/) {};
};

class Keeper final : public Records {
 public:
  /// Throws a Failure if there is no etcd program. Destroy it after host.run() has returned.
  Keeper(os::RealHost& host, const os::ClusterConfig& cluster, KeeperSettings settings);
  ~Keeper() override;

  /// Of the disk's free bytes: see allowance.hpp.
  std::uint64_t bytes_to_leave_free() const;
  /// Of the whole disk.
  std::uint64_t bytes_for_records() const;

  /// See Guard::introduce().
  void introduce(const NodeName& node, const std::string& address);

  /// Whether its name is that of a keeper on another machine.
  bool is_impostor() const;

  bool is_keeper() const override;
  void load(const std::string& prefix,
            std::function<void(std::optional<std::vector<Record>>)> done) override;
  void load_all_but(const std::string& prefix, const std::string& but,
                    std::function<void(std::optional<std::vector<Record>>)> done) override;
  void peek(const std::string& prefix,
            std::function<void(std::optional<std::vector<Record>>)> done) override;
  void commit(Transaction transaction, std::function<void(Committed)> done) override;
  void once_in_two_zones(const Callback& saved) override;
  void set_view(const View& view) override;
  Line line() const override;
  bool follows(const Line& line) const override;
  RecordsHealth health() const override;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace adhex::etcd
