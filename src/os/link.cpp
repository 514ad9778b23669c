#include "os/link.hpp"

#include <asio/post.hpp>

#include "os/socket.hpp"

namespace adhex::os {
namespace {

using Socket = asio::posix::stream_descriptor;

constexpr std::chrono::seconds handshake_limit(10);

/// A node that has worked with many others over time keeps links only to its present neighbours.
constexpr std::chrono::minutes idle_limit(5);

}  // namespace

Link::Link(asio::io_context& io, const TlsContext& tls, Descriptor socket, Side side, Admit admit)
    : socket_(io, socket.release()),
      timer_(io),
      wire_(tls, socket_.native_handle(), side,
            [this, admit = std::move(admit)](const Holder& peer) {
              admit(*this, peer);
              watch(idle_limit);
            }) {}

void Link::start() {
  watch(handshake_limit);
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->read(); });
}

/// Closes the link unless bytes of a message move within `patience`.
void Link::watch(Duration patience) {
  timer_.expires_after(patience);
  timer_.async_wait([self = shared_from_this(), before = activity()](std::error_code cancelled) {
    if (cancelled || !self->socket_.is_open()) return;
    if (self->activity() == before) return self->close(Unreachable("the connection was silent"));
    self->watch(idle_limit);
  });
}

void Link::read() {
  if (!socket_.is_open()) return;
  bool more = false;
  try {
    more = wire_.receive([this](const Message& message) {
      report_heard();
      events_.deliver(message);
      if (!socket_.is_open()) throw Unreachable("closed by its handler");
    });
    report_heard();
  } catch (const Failure& failure) {
    return close(failure);
  }
  write_soon();  // The handshake answers what it reads.
  auto again = [self = shared_from_this()](std::error_code = {}) { self->read(); };
  more ? asio::post(socket_.get_executor(), again) : socket_.async_wait(Socket::wait_read, again);
}

void Link::report_heard() {
  const std::uint64_t bytes = wire_.received() - std::exchange(reported_, wire_.received());
  if (bytes != 0) events_.heard(bytes);
}

bool Link::send(Message message) {
  if (!socket_.is_open()) return false;
  write_soon();
  return wire_.send(std::move(message));
}

void Link::write_soon() {
  if (std::exchange(writing_, true)) return;
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->write(); });
}

void Link::write() {
  if (!socket_.is_open()) return;
  const Wire::Output output = wire_.transmit();
  if (output == Wire::Output::blocked) {
    socket_.async_wait(Socket::wait_write,
                       [self = shared_from_this()](std::error_code) { self->write(); });
    return;
  }
  writing_ = false;
  if (output == Wire::Output::more) write_soon();
}

void Link::close(const Failure& why) {
  if (!socket_.is_open()) return;
  wire_.abandon(why);
  std::error_code ignored;
  socket_.close(ignored);
  timer_.cancel();
  if (events_.closed) events_.closed(why);
}

}  // namespace adhex::os
