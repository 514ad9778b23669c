// This node's links to other nodes. A link is dialled when there is first something to send, and
// either end sends on it. What was queued for a link is lost when it breaks.
#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>

#include <map>
#include <memory>

#include "os/address.hpp"
#include "os/link.hpp"

namespace adhex::os {

Duration monotonic_now();

class Peers {
 public:
  /// A link breaks once its bytes have gone unacknowledged for `patience`.
  Peers(asio::io_context& io, const TlsContext& tls, Duration patience);

  void send(const NodeName& to, Channel channel, Bytes message);
  void listen(Channel channel, Host::Listener listener);
  void learn_address(const NodeName& node, const std::string& address);
  std::optional<Duration> last_heard(const NodeName& node) const;
  Absence absence(const NodeName& node) const;

  /// Takes a link to `node`, to send on in place of any other: an older one may be to a dead
  /// process.
  void adopt(const NodeName& node, Link& link);

 private:
  struct Peer {
    std::string address;
    std::weak_ptr<Link> link;
    std::optional<Duration> heard;
    std::optional<Duration> refused;  ///< When a dial last was, unless it has been heard since.
    bool worked = false;              ///< Whether it has been heard since the last dial.
    bool dialling = false;
    std::vector<Message> waiting;  ///< Until the link being dialled has its socket.
    Duration next_dial{};
    std::string complaint;  ///< The last one logged.
  };

  void dial(const NodeName& node);
  void connect(const NodeName& node, const std::optional<Address>& resolved);
  void deliver(const NodeName& from, Channel channel, const Bytes& message);
  void lost(const NodeName& node, const Link& link, const Failure& why);

  asio::io_context& io_;
  const TlsContext& tls_;
  NodeName name_;
  Duration patience_;
  std::map<NodeName, Peer> peers_;
  std::map<Channel, Host::Listener> listeners_;
  asio::thread_pool resolvers_;
};

}  // namespace adhex::os
