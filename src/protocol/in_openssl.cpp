#include "protocol/in_openssl.hpp"

#include <openssl/crypto.h>

namespace adhex {
namespace {

/// OpenSSL takes a lock as a thread ends, unless the thread has taken its leave before.
struct ThreadsLeave {
  ~ThreadsLeave() {
    const NoFork no_fork;
    OPENSSL_thread_stop();
  }
};

}  // namespace

InOpenssl::InOpenssl() { thread_local const ThreadsLeave leave; }

}  // namespace adhex
