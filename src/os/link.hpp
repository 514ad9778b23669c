// A Wire that the event thread drives. It lives until it is closed.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>

#include <functional>
#include <memory>

#include "os/files.hpp"
#include "os/wire.hpp"

namespace adhex::os {

class Link : public std::enable_shared_from_this<Link> {
 public:
  /// Whoever takes a link's events. If `deliver` or `heard` throws a Failure, the link closes.
  struct Events {
    Wire::Deliver deliver;
    std::function<void(std::uint64_t bytes)> heard;  ///< Perhaps only part of a message.
    std::function<void(const Failure& why)> closed;
  };
  /// Sees who is at the other end, and either calls hand_to() or throws a Failure.
  using Admit = std::function<void(Link& link, const Holder& peer)>;

  Link(asio::io_context& io, const TlsContext& tls, Descriptor socket, Side side, Admit admit);

  void start();
  void hand_to(Events events) { events_ = std::move(events); }
  /// It is open, and the other end has not been admitted yet.
  bool in_handshake() const { return socket_.is_open() && !wire_.admitted(); }
  /// It stays the same only while the link is idle.
  std::uint64_t activity() const { return wire_.received() + wire_.transmitted() + times_kept_; }
  void keep() { times_kept_ += in_handshake() ? 0 : 1; }
  int socket() { return socket_.native_handle(); }

  /// Messages sent in one turn of the event loop leave in one write. Returns false if this one was
  /// dropped.
  bool send(Message message);
  /// Tells the other end why, unless it is Unreachable.
  void close(const Failure& why);

 private:
  void read();
  void report_heard();
  void write();
  void write_soon();
  void watch(Duration patience);

  asio::posix::stream_descriptor socket_;
  asio::steady_timer timer_;
  Wire wire_;
  Events events_;
  std::uint64_t times_kept_ = 0;
  std::uint64_t reported_ = 0;  ///< Of the bytes received.
  bool writing_ = false;        ///< A write() is on its way.
};

}  // namespace adhex::os
