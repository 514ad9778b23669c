// One connection's protocol: a TLS handshake, a hello with each end's versions, then messages.
// It never waits: its owner calls receive() and transmit() when the socket is ready.
//
// Nothing is sent to, or taken from, an end that has not been admitted, and what an end may send
// follows from the role in its certificate.
#pragma once

#include <functional>
#include <optional>

#include "os/frames.hpp"
#include "os/tls.hpp"
#include "protocol/host.hpp"
#include "protocol/limits.hpp"

namespace adhex::os {

/// Raised by any change to a message between nodes, or between a client and a node.
inline constexpr int protocol_version = 8;

inline constexpr std::size_t largest_message = limits::piece_bytes + limits::mebibyte;

/// Bad input if a request of this size is too large for its service.
void check_request(Service service, std::size_t size);

class Wire {
 public:
  /// Sees who is at the other end, and throws a Failure to turn it away: a refused one if it may
  /// try again.
  using Admit = std::function<void(const Holder& peer)>;
  using Deliver = std::function<void(const Message& message)>;

  enum class Output : std::uint8_t { drained, more, blocked };

  Wire(const TlsContext& context, int socket, Side side, Admit admit);

  /// Returns false, and drops the message, if too much is queued already.
  bool send(Message message) { return writer_.push(std::move(message)); }

  /// Writes one turn's worth of what is queued.
  Output transmit();
  /// Reads one turn's worth, and returns whether more may have come. The other end's failure is
  /// thrown here, as is a broken or misused connection; the wire is then of no further use.
  bool receive(const Deliver& deliver);
  /// Tells the other end why it is about to be cut off, if the socket has room for that.
  void abandon(const Failure& failure);

  bool admitted() const { return peer_.has_value(); }
  bool greeted() const { return greeted_; }
  /// Grows whenever bytes of a message come, or go.
  std::uint64_t received() const { return received_; }
  std::uint64_t transmitted() const { return transmitted_; }

 private:
  bool finish_handshake();
  void check(Kind kind, std::size_t size) const;
  void take(const Message& message, const Deliver& deliver);
  void write_frame(FrameWriter& writer);
  void write_now(Message message);

  TlsStream tls_;
  Side side_;
  Admit admit_;
  FrameWriter writer_;
  FrameReader reader_;
  std::optional<Role> peer_;  ///< Once it is admitted.
  bool secure_ = false;
  bool greeted_ = false;
  std::uint64_t received_ = 0;
  std::uint64_t transmitted_ = 0;
};

}  // namespace adhex::os
