// Numbers of bytes, as messages give them.
#pragma once

#include <cstdint>
#include <string>

namespace adhex {

/// "1.5 GiB"
std::string format_bytes(std::uint64_t bytes);

}  // namespace adhex
