// This node's links to other nodes. A link is dialled when there is first something to send, and
// either end sends on it. What was queued for a link is lost when it breaks.
//
// Each end first says where it listens and on what machine, which tells apart two processes of one
// name. While the name is not bound, the listener of Channel::records chooses between them: what it
// sends as it handles a message goes to the process that sent that, and if it learns the sender's
// address meanwhile, so does all that follows.
#pragma once

#include <asio/io_context.hpp>

#include <future>
#include <map>
#include <memory>

#include "os/address.hpp"
#include "os/link.hpp"
#include "os/open_links.hpp"

namespace adhex::os {

Duration monotonic_now();

class Peers {
 public:
  /// A link breaks once its bytes have gone unacknowledged for `patience`.
  Peers(asio::io_context& io, const TlsContext& tls, std::string address, Duration patience);

  void set_machine(const std::string& machine) { site_.machine = machine; }
  void send(const NodeName& to, Channel channel, Bytes message);
  void listen(Channel channel, Host::Listener listener);
  void learn_address(const NodeName& node, const std::string& address);
  void bind_name(const NodeName& node, const std::optional<Site>& site);
  void keep_link(const NodeName& node, bool open);
  std::optional<Duration> last_heard(const NodeName& node) const;
  Absence absence(const NodeName& node) const;

  /// Takes a link to `node`, to send on in place of any other: an older one may be to a dead
  /// process.
  void adopt(const NodeName& node, Link& link) { greet(node, link); }

 private:
  /// The far end of a link.
  struct End {
    NodeName node;
    std::optional<Site> site;  ///< Once it has told it. Its address may be empty.
    NodeName known_as;         ///< When it last sent something.
    Duration opened = monotonic_now();
    bool dialled = false;  ///< By this node.
  };
  struct Peer {
    std::string address;
    std::optional<Site> bound;
    std::weak_ptr<Link> link;
    std::weak_ptr<End> end;
    std::optional<NodeName> stand_in;  ///< The twin that has Channel::records while this is silent.
    std::optional<Duration> heard;
    std::optional<Duration> spoke;    ///< The same, but for the address that each new link brings.
    std::optional<Duration> refused;  ///< When a dial last was, unless it has been heard since.
    bool worked = false;              ///< Whether it has been heard since the last dial.
    bool dialling = false;
    std::vector<Message> waiting;  ///< Until the link being dialled has its socket.
    Duration next_dial{};
    std::string complaint;  ///< The last one logged.
  };
  /// A process of an unbound name whose messages go to another.
  struct Namesake {
    std::shared_ptr<End> end;
    std::shared_ptr<Link> link;
  };

  std::shared_ptr<End> greet(const NodeName& node, Link& link);
  void close_idle_links();
  void dial(const NodeName& node);
  void look_up(const NodeName& node, const std::string& address);
  void connect(const NodeName& node, const std::optional<Address>& resolved);
  NodeName name_of(const End& end) const;
  void hear(const std::shared_ptr<End>& end, Link& link, bool speaks);
  bool loses_tie(const End& end, const Peer& peer) const;
  bool is_namesake(const End& end) const;
  void receive(const std::shared_ptr<End>& end, Link& link, Channel channel, const Bytes& message);
  void deliver(const NodeName& from, Channel channel, const Bytes& message);
  void lost(const NodeName& node, const Link& link, const Failure& why);

  asio::io_context& io_;
  const TlsContext& tls_;
  NodeName name_;
  Site site_;
  Duration patience_;
  std::map<NodeName, Peer> peers_;
  OpenLinks<Link> open_links_;
  asio::steady_timer sweep_timer_{io_};
  std::optional<Namesake> namesake_;  ///< While its message on Channel::records is handled.
  std::map<Channel, Host::Listener> listeners_;
  std::map<NodeName, std::future<void>> lookups_;  ///< Last, so that their threads end first.
};

}  // namespace adhex::os
