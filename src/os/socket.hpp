// TCP sockets. None of them blocks.
#pragma once

#include <string>

#include "os/address.hpp"
#include "os/files.hpp"
#include "protocol/host.hpp"

namespace adhex::os {

/// No answer came. A request may or may not have been acted on; another try may succeed.
class Unreachable : public Failure {
 public:
  explicit Unreachable(const std::string& message) : Failure(FailureKind::other, message) {}
};

inline bool is_unreachable(const Failure& failure) {
  return dynamic_cast<const Unreachable*>(&failure) != nullptr;
}

/// Whether a machine answered that nothing listens on the port.
bool is_refusal(const Failure& failure);

/// With port 0 the system picks one. Throws a Failure if the port is taken.
Descriptor listen_on(const Address& address);
std::uint16_t port_of(const Descriptor& socket);

/// The IP address of `host`: IPv4 if it has one, since that is what a named node listens on. It
/// blocks. Throws Unreachable if it has none.
std::string resolve(const std::string& host);
/// All of them, those of IPv4 first.
std::vector<std::string> resolve_all(const std::string& host);

/// The IP address from which this machine would send to that one. It sends nothing, and throws
/// Unreachable if there is no route.
std::string source_towards(const std::string& number);

/// Starts to connect to an address whose host is a number. A refusal shows in the first read.
Descriptor start_connecting(const Address& address);

/// Sets a connection up for prompt messages. It breaks once its bytes have gone unacknowledged for
/// `patience`; TCP's own retries would back off for minutes, and hide that a cut has healed.
void tune_connection(int socket, Duration patience);

/// Call it before each read. A peer's ghosts are soon answered by ours, so an acknowledgement needs
/// no packet of its own. The system forgets this whenever no answer comes.
void acknowledge_with_next_bytes(int socket);

/// Whether the connection is up, and the other machine has lately acknowledged bytes on it.
bool is_acknowledged(int socket);

}  // namespace adhex::os
