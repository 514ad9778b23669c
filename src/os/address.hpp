// Where a node listens.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace adhex::os {

inline constexpr std::uint16_t default_port = 7460;

/// A node uses its own port and, while it is a keeper, the next two for etcd.
inline constexpr std::uint16_t ports_per_node = 3;

struct Address {
  std::string host;
  std::uint16_t port = default_port;

  /// Takes "host", "host:port" or "[ipv6]:port". Anything else is bad input.
  static Address parse(std::string_view text);
  std::string text() const;

  /// Whether the host is "localhost" or a loopback number.
  bool is_loopback() const;
  /// The IP address to bind: the host's own if that is loopback, and otherwise every interface's.
  std::string listen_host() const;

  Address etcd_peer() const { return {host, static_cast<std::uint16_t>(port + 1)}; }
  Address etcd_client() const { return {host, static_cast<std::uint16_t>(port + 2)}; }

  bool operator==(const Address&) const = default;
};

}  // namespace adhex::os
