#include "control/messages.hpp"

#include "base/codec.hpp"

namespace adhex::control {

Bytes padding() {
  static const Bytes zeros = Bytes::copy(std::string(16 << 10, '\0'));
  return zeros;
}

void send(Host& host, const NodeName& to, const Message& message) {
  host.send(to, Channel::cluster, encode(message));
}

Message decode_message(const Bytes& bytes) { return decode<Message>(bytes); }

}  // namespace adhex::control
