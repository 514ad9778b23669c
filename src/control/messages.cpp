#include "control/messages.hpp"

#include "base/codec.hpp"
#include "control/timing.hpp"

namespace adhex::control {

Bytes padding() {
  static const Bytes zeros = Bytes::copy(std::string(16 << 10, '\0'));
  return zeros;
}

void send(Host& host, const NodeName& to, const Message& message) {
  host.send(to, Channel::cluster, encode(message));
}

Duration send_large(Host& host, const NodeName& to, const Message& message) {
  const Bytes bytes = encode(message);
  host.send(to, Channel::cluster, bytes);
  return time_to_send(bytes.size());
}

Message decode_message(const Bytes& bytes) { return decode<Message>(bytes); }

}  // namespace adhex::control
