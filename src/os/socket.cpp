#include "os/socket.hpp"

#include <netinet/tcp.h>
#include <sys/socket.h>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ip/udp.hpp>

#include <algorithm>
#include <cerrno>

namespace adhex::os {
namespace {

using asio::ip::tcp;

/// What the kernel holds is past our reordering, so a short message would wait behind all of it.
constexpr int most_unsent = 256 << 10;
/// Short enough that the path of an open link never goes cold: see protocol/crowd.hpp.
constexpr int idle_seconds_before_probe = 15;
constexpr int seconds_between_probes = 5;

void set_option(int socket, int level, int option, int value) {
  ::setsockopt(socket, level, option, &value, sizeof value);
}

Descriptor open_socket(const tcp::endpoint& endpoint) {
  Descriptor socket(
      ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) fail_with_errno("open", "a socket");
  return socket;
}

bool has_ipv6() { return bool{Descriptor(::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0))}; }

}  // namespace

Descriptor listen_on(const Address& address) {
  tcp::endpoint endpoint(asio::ip::make_address(address.listen_host()), address.port);
  // Others may find either kind of address under a name, whatever this machine finds.
  if (endpoint.address().is_unspecified() && has_ipv6()) endpoint = {tcp::v6(), address.port};
  Descriptor socket = open_socket(endpoint);
  set_option(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (::bind(socket.get(), endpoint.data(), endpoint.size()) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    fail_with_errno("listen on", address.text());
  }
  return socket;
}

std::uint16_t port_of(const Descriptor& socket) {
  tcp::endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  if (::getsockname(socket.get(), endpoint.data(), &size) != 0) {
    fail_with_errno("find the port of", "a socket");
  }
  return endpoint.port();
}

std::string resolve(const std::string& host) { return resolve_all(host).front(); }

std::vector<std::string> resolve_all(const std::string& host) {
  asio::io_context io;
  std::error_code error;
  const auto found = tcp::resolver(io).resolve(host, "", tcp::resolver::flags(), error);
  if (found.empty()) throw Unreachable(fmt::format("cannot find {}: {}", host, error.message()));
  std::vector<std::string> numbers;
  for (const bool ipv4 : {true, false}) {
    for (const auto& entry : found) {
      const asio::ip::address number = entry.endpoint().address();
      if (number.is_v4() == ipv4) numbers.push_back(number.to_string());
    }
  }
  return numbers;
}

std::string source_towards(const std::string& number) {
  asio::io_context io;
  asio::ip::udp::socket socket(io);
  std::error_code error;
  socket.connect({asio::ip::make_address(number), default_port}, error);
  if (error) throw Unreachable(fmt::format("cannot reach {}: {}", number, error.message()));
  return socket.local_endpoint().address().to_string();
}

Descriptor start_connecting(const Address& address) {
  const tcp::endpoint endpoint(asio::ip::make_address(address.host), address.port);
  Descriptor socket = open_socket(endpoint);
  if (::connect(socket.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
    throw Unreachable(std::generic_category().message(errno));
  }
  return socket;
}

void tune_connection(int socket, Duration patience) {
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(patience).count();
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, most_unsent);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(milliseconds));
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, idle_seconds_before_probe);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, seconds_between_probes);
}

void acknowledge_with_next_bytes(int socket) { set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0); }

bool is_refusal(const Failure& failure) {
  return is_unreachable(failure) && failure.what() == std::generic_category().message(ECONNREFUSED);
}

bool is_acknowledged(int socket) {
  constexpr std::uint32_t lately_in_milliseconds = 1000;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return false;
  return info.tcpi_state == TCP_ESTABLISHED &&
         (info.tcpi_unacked == 0 || info.tcpi_last_ack_recv < lately_in_milliseconds);
}

}  // namespace adhex::os
