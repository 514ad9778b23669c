#include "os/machine_name.hpp"

#include <sys/socket.h>
#include <asio/local/stream_protocol.hpp>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <random>
#include <thread>

#include "os/files.hpp"
#include "protocol/piece.hpp"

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

/// A socket's name has at most 107 bytes, and a machine's up to 77. So it is "adhex", a letter for
/// its kind, 8 random digits, 14 of a signature, '/', and the text.
class Board {
 public:
  Board(std::string secret, char kind)
      : secret_(std::move(secret)), prefix_(fmt::format("adhex{}", kind)) {}

  Descriptor show(const std::string& text) const {
    for (std::random_device random;;) {
      if (Descriptor shown = bind_abstract(signed_name(fmt::format("{:08x}", random()), text))) {
        return shown;
      }
    }
  }

  std::vector<std::string> texts() const {
    std::ifstream table(socket_table);
    if (!table) fail_with_errno("read", socket_table);
    std::vector<std::string> found;
    for (std::string line; std::getline(table, line);) {
      const std::size_t start = line.find(" @" + prefix_);
      if (start == std::string::npos) continue;
      const std::string name = line.substr(start + 2);
      std::string text = name.substr(name.find('/') + 1);
      if (name == signed_name(name.substr(prefix_.size(), 8), text))
        found.push_back(std::move(text));
    }
    return found;
  }

 private:
  std::string signed_name(const std::string& nonce, const std::string& text) const {
    const Hash sum = content_hash(Bytes::copy(secret_ + prefix_ + nonce + text));
    return fmt::format("{}{}{:.14}/{}", prefix_, nonce, sum.hex(), text);
  }

  std::string secret_;
  std::string prefix_;
};

/// Nodes that start together choose one after another. Each shows a claim before it looks, so of
/// any two, one sees the other. A claim has its time, so that a copy of it holds nobody up for
/// long.
Descriptor wait_for_turn(const Board& claims) {
  constexpr std::chrono::seconds claim_lasts(10);
  const auto now = [] { return std::chrono::steady_clock::now().time_since_epoch(); };
  const auto stands = [&](const std::string& time) {
    return std::chrono::abs(now() - std::chrono::milliseconds(std::stoll(time))) < claim_lasts;
  };
  for (std::random_device random;;) {
    Descriptor claim = claims.show(std::to_string(now() / std::chrono::milliseconds(1)));
    const auto standing = std::ranges::count_if(claims.texts(), stands);
    if (standing <= 1) return claim;
    claim = Descriptor();
    std::this_thread::sleep_for(std::chrono::milliseconds(random() % (10 * standing)));
  }
}

}  // namespace

MachineName::MachineName(const std::string& secret, const std::string& proposed) {
  const Descriptor turn = wait_for_turn(Board(secret, '?'));
  const Board names(secret, '=');
  const std::vector<std::string> shown = names.texts();
  text_ = shown.empty() ? proposed : shown.front();
  shown_ = names.show(text_);
}

}  // namespace adhex::os
