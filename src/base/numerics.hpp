// What makes arithmetic give the same bits on every machine.
#pragma once

#include <cstdint>

namespace adhex {

/// Raised by any change that moves a bit of a result. Jobs, checkpoints and handshakes carry it.
inline constexpr std::uint32_t numerics_version = 7;

/// Flushes subnormal numbers to zero on this thread while it lives. Hold one around all
/// arithmetic on a result's path.
class FlushSubnormals {
 public:
  FlushSubnormals();
  ~FlushSubnormals();
  FlushSubnormals(const FlushSubnormals&) = delete;
  FlushSubnormals& operator=(const FlushSubnormals&) = delete;

 private:
  unsigned previous_;
};

}  // namespace adhex
