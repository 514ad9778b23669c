#include "os/connection.hpp"

#include <utility>

namespace adhex::os {

Connection::Connection(const TlsContext& tls, std::string address,
                       std::shared_future<std::string> ip)
    : tls_(tls), address_(std::move(address)), ip_(std::move(ip)) {}

bool Connection::greet() {
  constexpr std::chrono::seconds patience_with_nodes(60);
  if (!wire_) {
    if (ip_.wait_for(Duration()) != std::future_status::ready) return false;
    socket_ = start_connecting({ip_.get(), Address::parse(address_).port});
    tune_connection(socket_.get(), patience_with_nodes);
    wire_.emplace(tls_, socket_.get(), Side::dialler,
                  [this](const Holder& node) { name_ = node.name; });
  }
  std::optional<Bytes> unasked;
  turn(unasked);
  return wire_->greeted();
}

Bytes Connection::call(Message request, Duration timeout,
                       const std::function<bool()>& interrupted) {
  using Clock = std::chrono::steady_clock;
  wire_->send(std::move(request));
  std::optional<Bytes> reply;
  auto last_moved = Clock::now();
  auto next_check = last_moved + between_checks;
  while (!reply) {
    const bool moved = turn(reply) || wait_for(events_, between_checks);
    const auto now = Clock::now();
    if (moved) last_moved = now;
    if (now - last_moved > timeout) {
      throw Unreachable(fmt::format("no answer for {:.3g} s", seconds(timeout)));
    }
    if (now < next_check || reply) continue;
    if (interrupted && interrupted()) throw Interrupted();
    next_check = now + between_checks;
  }
  return *reply;
}

bool Connection::wait_for(short events, std::chrono::milliseconds patience) const {
  pollfd wanted{socket_.get(), events, 0};
  return ::poll(&wanted, 1, static_cast<int>(patience.count())) > 0;
}

bool Connection::turn(std::optional<Bytes>& reply) {
  const bool more = wire_->receive([&](const Message& message) { reply = message.bytes; });
  const Wire::Output output = wire_->transmit();
  events_ = output == Wire::Output::blocked ? POLLIN | POLLOUT : POLLIN;
  return reply || more || output == Wire::Output::more;
}

}  // namespace adhex::os
