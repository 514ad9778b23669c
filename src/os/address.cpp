#include "os/address.hpp"

#include <asio/ip/address.hpp>

#include <limits>
#include <regex>

#include "base/error.hpp"

namespace adhex::os {
namespace {

constexpr std::size_t longest_address = 270;
constexpr int highest_port = std::numeric_limits<std::uint16_t>::max() + 1 - ports_per_node;

bool is_ipv6(const std::string& host) { return host.find(':') != std::string::npos; }

}  // namespace

Address Address::parse(std::string_view text) {
  static const std::regex form(
      R"((?:(\w[\w.-]*)|\[([\da-fA-F.]*:[\da-fA-F:.]+)\])(?::(\d{1,5}))?)");
  std::cmatch match;
  if (text.size() > longest_address || !std::regex_match(text.begin(), text.end(), match, form)) {
    bad_input("'{:.80}' is no address: write host, host:port or [ipv6]:port", text);
  }
  const int port = match[3].matched ? std::stoi(match[3]) : default_port;
  if (port < 1 || port > highest_port) {
    bad_input("the port of '{}' must be from 1 to {}", text, highest_port);
  }
  return {match[1].matched ? match[1] : match[2], static_cast<std::uint16_t>(port)};
}

std::string Address::text() const {
  return is_ipv6(host) ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

bool Address::is_loopback() const {
  std::error_code not_a_number;
  return host == "localhost" || asio::ip::make_address(host, not_a_number).is_loopback();
}

std::string Address::listen_host() const {
  if (is_loopback()) return host == "localhost" ? "127.0.0.1" : host;
  return is_ipv6(host) ? "::" : "0.0.0.0";
}

}  // namespace adhex::os
