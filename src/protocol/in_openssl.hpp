// OpenSSL has locks of its own, which a forked child must not inherit locked.
#pragma once

#include "base/fork.hpp"

namespace adhex {

/// Held round every call into OpenSSL.
class InOpenssl : NoFork {
 public:
  InOpenssl();
};

}  // namespace adhex
