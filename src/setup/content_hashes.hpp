// A program that submits job after job cuts mostly the same pieces each time. Their content_hash()
// takes ten times as long as their checksum(), so the process remembers the one by the other.
#pragma once

#include "base/bytes.hpp"
#include "base/hash.hpp"

namespace adhex::setup {

/// Equal to content_hash(bytes). Any thread may call it.
Hash recalled_content_hash(const Bytes& bytes);

}  // namespace adhex::setup
