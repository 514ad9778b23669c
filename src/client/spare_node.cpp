#include "client/spare_node.hpp"

#include <spdlog/spdlog.h>

#include "os/socket.hpp"

namespace adhex::client {

SpareNode::SpareNode(os::ClusterConfig cluster, const ClusterFolder& folder,
                     const std::filesystem::path& program, const Descriptor& lifeline,
                     std::function<bool()> is_needed) {
  const NodeName name = "leaders-spare";
  os::Address address{os::Address::parse(cluster.nodes.front().address).host, 0};
  listener_ = os::listen_on(address);
  address.port = os::port_of(listener_);
  cluster.nodes.push_back({name, address.text()});
  os::write_config(folder.config(), cluster);
  const LocalNodes size{.threads = 1, .memory = 1 << 20, .program = program};
  keeper_ =
      std::jthread(std::bind_front(&SpareNode::keep, this),
                   node_command(folder, name, size, listener_, lifeline), std::move(is_needed));
}

void SpareNode::keep(const std::stop_token& stop, const os::Command& command,
                     const std::function<bool()>& is_needed) {
  const auto await = [&](const std::function<bool()>& condition) {
    while (!condition()) {
      if (os::wait_until([&] { return stop.stop_requested(); }, std::chrono::milliseconds(200)))
        return false;
    }
    return true;
  };
  try {
    if (!await(is_needed)) return;
    os::Process node(command);
    listener_ = {};
    await([&] { return node.exit_code().has_value(); });
  } catch (const std::exception& error) {
    spdlog::error("the spare node has not started: {}", error.what());
  }
  listener_ = {};
  is_sound_ = false;
}

}  // namespace adhex::client
