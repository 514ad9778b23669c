#include "protocol/release.hpp"

namespace adhex {

const char* release_number() { return ADHEX_VERSION; }

}  // namespace adhex
