// Keepers on real hosts and real etcd, each node on a thread of the test, all on loopback.
#pragma once

#include <future>
#include <map>
#include <set>
#include <thread>

#include "etcd/keeper.hpp"
#include "os/files.hpp"

namespace adhex::etcd::test {

/// A cluster of nodes n0, n1, ..., on a loopback address that no other test is likely to use.
os::ClusterConfig loopback_cluster(int size, bool lone = false);

bool eventually(const std::function<bool()>& condition);

class RealCluster {
 public:
  /// Starts all the nodes. With `lone`, the first is the one keeper until a view shows the others.
  /// If `listed` is given, only so many are in the cluster's file, and are started.
  explicit RealCluster(int size, bool lone = false, int listed = 0);
  ~RealCluster();

  void start(int index);
  /// Its etcd gets SIGKILL.
  void kill(int index);
  std::filesystem::path data(int index) const;
  /// Tells every running node that all are up, but for those that are not running.
  void send_view(const ClusterLife& life = {});
  /// From the next view on.
  void drain(int index) { draining_.insert(index); }
  /// Gives the node another port from its next start, and leaves `config` as it is.
  void move(int index);

  /// Runs `action` on the node's event thread, and waits for what it passes on.
  template <class Result>
  Result ask(int index, std::function<void(Keeper&, std::function<void(Result)>)> action) {
    const auto promise = std::make_shared<std::promise<Result>>();
    Running& node = *running_.at(index);
    node.host.post([&node, action, promise] {
      action(node.keeper, [promise](Result result) { promise->set_value(std::move(result)); });
    });
    return promise->get_future().get();
  }
  Committed commit(int index, const Transaction& transaction);
  std::optional<std::vector<Record>> load(int index, const std::string& prefix,
                                          const std::string& but = {});
  RecordsHealth health(int index);

  /// These try until the node answers, and throw if it never does.
  std::int64_t put(int index, const std::string& key, const std::string& value);
  std::map<std::string, std::string> contents(int index);

  const os::TemporaryFolder folder;
  const os::ClusterConfig config;

 private:
  struct Running {
    Running(const os::ClusterConfig& config, const os::ListedNode& node,
            const std::filesystem::path& data);
    ~Running();
    os::RealHost host;
    Keeper keeper;
    std::thread thread;
  };
  int listed_;
  std::vector<os::ListedNode> nodes_ = config.nodes;
  std::set<int> draining_;
  std::map<int, std::unique_ptr<Running>> running_;
};

}  // namespace adhex::etcd::test
