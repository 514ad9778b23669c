// TLS 1.3 on a socket that doesn't block, with both ends authenticated by the cluster's authority.
// One system call carries many records, in either direction.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "os/openssl.hpp"

namespace adhex::os {

class TlsContext {
 public:
  TlsContext(const std::string& authority_certificate, const Credential& own);

  SSL_CTX* get() const { return context_.get(); }
  Holder holder() const { return holder_of(*SSL_CTX_get0_certificate(context_.get())); }

 private:
  Owned<SSL_CTX> context_;
};

enum class Side : std::uint8_t { dialler, acceptor };

/// A broken connection throws Unreachable, and refused credentials a plain Failure.
class TlsStream {
 public:
  TlsStream(const TlsContext& context, int socket, Side side);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  /// Returns true once the other end has proved who it is.
  bool handshake();
  Holder peer() const;

  /// Returns 0 if nothing has come.
  std::size_t read(std::span<char> into);

  /// Takes all of `bytes`, which leave with the next flush(). Short writes share a record.
  void write(std::string_view bytes);
  std::size_t unsent() const { return gathered_.size() + sealed_.size() - sent_; }
  /// Returns false if the socket is full. A broken connection is left for read() to report, since
  /// the other end may have said why it closed. If `more_follows` at once, a packet that is not
  /// full waits for it.
  bool flush(bool more_follows = false);

 private:
  static const BIO_METHOD* transport();
  int receive(std::span<char> into);
  void seal(std::string_view bytes);
  void seal_gathered();
  void throw_unless_waiting(int result);

  int socket_;
  Owned<SSL> ssl_;
  std::string gathered_;
  std::string sealed_;
  std::size_t sent_ = 0;  ///< Of sealed_.
  std::uint64_t seals_ = 0;
  std::string broken_;  ///< Why, once the connection has ended.
};

}  // namespace adhex::os
