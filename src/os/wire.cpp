#include "os/wire.hpp"

#include "base/numerics.hpp"
#include "os/socket.hpp"

namespace adhex::os {
namespace {

constexpr std::size_t most_queued = std::size_t{512} << 20;

/// A turn is short enough for other connections and timers to wait for, and its bytes stay in the
/// core's cache between being sealed and being sent.
constexpr std::size_t write_turn = std::size_t{128} << 10;
constexpr std::size_t read_turn = std::size_t{512} << 10;

std::string versions() {
  return fmt::format("protocol {}, numerics {}", protocol_version, numerics_version);
}

bool is_known(FailureKind kind) {
  return kind == FailureKind::other || kind == FailureKind::bad_input ||
         kind == FailureKind::refused;
}

Message failure_message(const Failure& failure) {
  return {{Kind::Type::failure, static_cast<std::uint8_t>(failure.kind())},
          Bytes::copy(std::string_view(failure.what()).substr(0, fragment_size))};
}

}  // namespace

void check_request(Service service, std::size_t size) {
  const std::size_t largest = service == Service::pieces ? largest_message : limits::request_bytes;
  if (size > largest) bad_input("a request of {} bytes is over the limit of {}", size, largest);
}

Wire::Wire(const TlsContext& context, int socket, Side side, Admit admit)
    : tls_(context, socket, side),
      side_(side),
      admit_(std::move(admit)),
      writer_(most_queued),
      reader_([this](Kind kind, std::size_t size) { check(kind, size); }) {}

bool Wire::finish_handshake() {
  secure_ = tls_.handshake();
  if (!secure_) return false;
  const Holder peer = tls_.peer();
  if (side_ == Side::dialler && peer.role != Role::node) fail("the other end is no node");
  admit_(peer);
  peer_ = peer.role;
  write_now({{Kind::Type::hello}, Bytes::copy(versions())});
  return true;
}

void Wire::check(Kind kind, std::size_t size) const {
  const bool is_short = size <= fragment_size;
  if (kind.type == Kind::Type::failure && is_short && is_known(FailureKind{kind.stream})) return;
  if (!greeted_) {
    if (kind.type != Kind::Type::hello || !is_short) fail("the other end did not say hello");
  } else if (peer_ != Role::node) {
    if (kind.type != Kind::Type::request) fail("a user's credentials can't act as a node");
    if (Service{kind.stream} > Service::pieces) bad_input("there is no service {}", kind.stream);
    check_request(Service{kind.stream}, size);
  } else if (kind.type != Kind::Type::message && kind.type != Kind::Type::reply) {
    fail("a node sent a frame of type {}", static_cast<int>(kind.type));
  } else if (size > largest_message) {
    fail("a message of {} bytes is over the limit of {}", size, largest_message);
  }
}

void Wire::take(const Message& message, const Deliver& deliver) {
  if (message.kind.type == Kind::Type::failure) {
    throw Failure(FailureKind{message.kind.stream}, std::string(message.bytes.view()));
  }
  if (greeted_) return deliver(message);
  if (message.bytes.view() != versions()) {
    fail("the two ends run different versions of adhex: {:.80} and {}", message.bytes.view(),
         versions());
  }
  greeted_ = true;
}

bool Wire::receive(const Deliver& deliver) {
  if (!secure_ && !finish_handshake()) return false;
  for (std::size_t taken = 0; taken < read_turn;) {
    const std::size_t count = tls_.read(reader_.space());
    if (count == 0) return false;
    taken += count;
    if (greeted_) received_ += count;
    if (const auto message = reader_.filled(count)) take(*message, deliver);
  }
  return true;
}

void Wire::write_frame(FrameWriter& writer) {
  const FrameWriter::Frame frame = writer.pop();
  tls_.write({frame.header.data(), frame.header.size()});
  tls_.write(frame.body.view());
  transmitted_ += frame.header.size() + frame.body.size();
}

void Wire::write_now(Message message) {
  FrameWriter alone(0);
  alone.push(std::move(message));
  write_frame(alone);
}

Wire::Output Wire::transmit() {
  const auto has_frames = [&] { return peer_ && !writer_.empty(); };
  while (has_frames() && tls_.unsent() < write_turn) write_frame(writer_);
  if (!tls_.flush(has_frames())) return Output::blocked;
  return has_frames() ? Output::more : Output::drained;
}

void Wire::abandon(const Failure& failure) {
  if (secure_ && !is_unreachable(failure)) write_now(failure_message(failure));
  tls_.flush();  // A failed handshake leaves its alert here.
}

}  // namespace adhex::os
