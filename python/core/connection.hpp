// A cluster as Python's threads share it. Each call borrows a Client of its own, so that one call
// can be interrupted without the others. The GIL guards all members.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <memory>
#include <vector>

#include "client/client.hpp"
#include "core/interruptible.hpp"

namespace adhex::python {

/// To the logger "adhex", from any thread.
void log_warning(const std::string& text);

class Connection {
 public:
  explicit Connection(const std::filesystem::path& cluster_file);
  /// Starts a temporary cluster, which ends with close() or with this process.
  explicit Connection(const client::LocalNodes& nodes);

  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { close(); }

  /// By which another process reaches the cluster.
  const std::filesystem::path& file() const { return file_; }

  bool is_temporary() const { return config_.temporary; }
  /// False once this process's temporary cluster has lost too many nodes.
  bool can_compute() { return !last_survivor(); }
  /// From then on: the node that is left, or an empty name.
  std::optional<NodeName> last_survivor();

  /// Calls in other threads fail.
  void close();

  template <class Work>
  auto call(Work work, std::optional<double> timeout = {}, double grace = 0) {
    const std::shared_ptr<Line> line = borrow();
    line->client->set_timeout({});
    return interruptibly(line->interrupt, timeout, grace, [&] { return work(*line->client); });
  }

  /// For a call that only asks or tells the cluster something. It bears with a short outage only.
  template <class Work>
  auto brief_call(Work work) {
    return call([&](client::Client& client) {
      client.set_timeout(client::brief_timeout);
      return work(client);
    });
  }

 private:
  struct Line {
    std::atomic<bool> interrupt = false;
    std::shared_ptr<client::LocalCluster> local;
    std::optional<client::Client> client;
  };
  std::shared_ptr<Line> borrow();
  void notice_fork();

  std::shared_ptr<client::LocalCluster> local_;
  os::ClusterConfig config_;
  std::filesystem::path file_;
  pid_t process_ = ::getpid();
  std::atomic<bool> closed_ = false;
  std::vector<std::shared_ptr<Line>> lines_;  ///< One that only this list holds is idle.
};

}  // namespace adhex::python
