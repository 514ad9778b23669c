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

InOpenssl::InOpenssl() {
  // A thread that waits for a bucket may be left behind, so nothing is freed as the process ends.
  [[maybe_unused]] static const int started = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  thread_local const ThreadsLeave leave;
}

}  // namespace adhex
