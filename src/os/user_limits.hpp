// What one user may ask of one node. The size of a request is limited too: see wire.hpp.
#pragma once

#include <cstdint>

namespace adhex::os {

struct UserLimits {
  int connections = 256;
  int requests_a_second = 5000;  ///< A second's worth may come at once. Any more are delayed.
  std::uint64_t unanswered_bytes = std::uint64_t{2} << 30;  ///< Of requests, whole or in part.
  std::size_t handshakes = 256;  ///< Connections that have shown no certificate yet, from anyone.
};

}  // namespace adhex::os
