#include "os/machine_name.hpp"

#include <sys/socket.h>
#include <asio/local/stream_protocol.hpp>

#include <cerrno>
#include <fstream>
#include <optional>
#include <random>
#include <thread>

#include "base/hash.hpp"
#include "os/files.hpp"

namespace adhex::os {
namespace {

constexpr const char* socket_table = "/proc/net/unix";

/// Empty if another socket has the name.
Descriptor bind_abstract(const std::string& name) {
  const asio::local::stream_protocol::endpoint endpoint('\0' + name);
  Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (socket && ::bind(socket.get(), endpoint.data(), endpoint.size()) == 0) return socket;
  if (errno != EADDRINUSE) fail_with_errno("name", "this machine");
  return {};
}

/// Nodes that start together choose one after another.
Descriptor wait_for_turn(const std::string& name) {
  constexpr int most_tries = 3000;
  for (int tries = 0; tries < most_tries; ++tries) {
    if (Descriptor turn = bind_abstract(name)) return turn;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  fail("another node of this cluster is starting on this machine, and does not get on");
}

std::optional<std::string> name_shown(const std::string& prefix) {
  std::ifstream table(socket_table);
  if (!table) fail_with_errno("read", socket_table);
  for (std::string line; std::getline(table, line);) {
    const std::size_t start = line.find(" @" + prefix);
    if (start != std::string::npos) return line.substr(line.rfind('/') + 1);
  }
  return std::nullopt;
}

}  // namespace

MachineName::MachineName(const std::string& cluster_id, const std::string& proposed) {
  // A socket's name has at most 107 bytes, and a machine's up to 77.
  const std::string cluster = "adhex-" + checksum(cluster_id).hex().substr(0, 12);
  const Descriptor turn = wait_for_turn(cluster);
  text_ = name_shown(cluster + "/").value_or(proposed);
  for (std::random_device random; !shown_;) {
    shown_ = bind_abstract(fmt::format("{}/{:08x}/{}", cluster, random(), text_));
  }
}

}  // namespace adhex::os
