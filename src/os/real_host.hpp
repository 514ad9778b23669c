// The Host of a real node: TLS connections, a pool of compute threads, and a data folder.
//
//   RealHost host(cluster, {.name = "a", .address = "a:7460", .data = "/srv/adhex", .threads = 4});
//   control::Node node(host, records, settings);
//   host.run();
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "os/config.hpp"
#include "os/files.hpp"
#include "os/user_limits.hpp"
#include "protocol/host.hpp"

namespace adhex::os {

struct HostSettings {
  NodeName name;
  std::string address;  ///< Where to listen, unless `listener` is given.
  std::filesystem::path data;
  int threads = 1;      ///< With 0, threads() says so, and Tasks still run on one thread.
  Descriptor listener;  ///< A socket that listens already.
  UserLimits limits;
};

class RealHost final : public Host {
 public:
  /// Locks the data folder, listens, and learns the addresses of the listed nodes.
  RealHost(const ClusterConfig& cluster, HostSettings settings);
  ~RealHost() override;

  /// Makes this thread the event thread until stop(). Once it returns no Task is running and no
  /// callback will, so the host's users can be destroyed. Call it once.
  void run();
  /// These two may be called from any thread.
  void stop();
  void post(Callback callback);

  /// The disk does not count so many of its bytes as free.
  void leave_free(std::function<std::uint64_t()> bytes, std::function<std::uint64_t()> whole);
  /// Tells it to each node that it links to from now on.
  void set_machine(const std::string& machine);
  /// `callback` runs on the event thread when the signal first comes. Later ones are ignored.
  void on_signal(int number, Callback callback);
  /// Nothing can stop a thread that hangs. So this has the process end, at the latest, this long
  /// after the event loop has.
  void end_process_after_stop(Duration patience);
  /// Calls `callback` once every writing end of `pipe` is closed.
  void when_closed(Descriptor pipe, Callback callback);

  const NodeName& name() const override;
  Duration now() const override;
  void after(Duration delay, Callback callback) override;
  std::uint64_t random() override;
  void send(const NodeName& to, Channel channel, Bytes message) override;
  void listen(Channel channel, Listener listener) override;
  void learn_address(const NodeName& node, const std::string& address) override;
  void bind_name(const NodeName& node, const std::optional<Site>& site) override;
  void keep_link(const NodeName& node, bool open) override;
  std::optional<Duration> last_heard(const NodeName& node) const override;
  Absence absence(const NodeName& node) const override;
  void serve(Service service, Handler handler) override;
  void compute(Task task) override;
  int threads() const override;
  std::optional<Usage> usage() override;
  Disk& disk() override;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace adhex::os
