#include "os/tls.hpp"

#include <openssl/err.h>
#include <sys/socket.h>

#include <cerrno>

#include "os/socket.hpp"

namespace adhex::os {
namespace {

constexpr std::size_t read_ahead = std::size_t{128} << 10;

/// Copying up to this much costs less than sealing a record of its own.
constexpr std::size_t longest_gathered = 4096;

/// One AES-GCM key may seal about 2^24 records (RFC 8446, 5.5), which a busy link passes within
/// hours, and OpenSSL never changes keys by itself. This is low enough for a test to reach.
constexpr std::uint64_t seals_for_each_key = 4096;

TlsStream& stream_of(BIO* bio) { return *static_cast<TlsStream*>(BIO_get_data(bio)); }

}  // namespace

TlsContext::TlsContext(const std::string& authority_certificate, const Credential& own) {
  const InOpenssl inside;
  context_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = context_.get();
  check_openssl(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1,
                "set up TLS");
  check_openssl(
      X509_STORE_add_cert(SSL_CTX_get_cert_store(context),
                          parse_certificate(authority_certificate).get()) == 1 &&
          SSL_CTX_use_certificate(context, parse_certificate(own.certificate).get()) == 1 &&
          SSL_CTX_use_PrivateKey(context, parse_key(own.key).get()) == 1,
      "use the cluster file's credentials");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);  // The other end has the authority already.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, read_ahead);
}

/// OpenSSL reads straight from the socket, and writes into sealed_, which never refuses.
const BIO_METHOD* TlsStream::transport() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "adhex");
    BIO_meth_set_write(made, [](BIO* bio, const char* data, int size) {
      stream_of(bio).sealed_.append(data, size);
      return size;
    });
    BIO_meth_set_read(made, [](BIO* bio, char* data, int size) {
      BIO_set_retry_read(bio);
      return stream_of(bio).receive({data, static_cast<std::size_t>(size)});
    });
    BIO_meth_set_ctrl(made, [](BIO*, int request, long, void*) -> long {
      return request == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return made;
  }();
  return method;
}

TlsStream::TlsStream(const TlsContext& context, int socket, Side side) : socket_(socket) {
  const InOpenssl inside;
  ssl_.reset(SSL_new(context.get()));
  check_openssl(ssl_ != nullptr, "start TLS");
  BIO* bio = BIO_new(transport());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  side == Side::dialler ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

int TlsStream::receive(std::span<char> into) {
  acknowledge_with_next_bytes(socket_);
  const ssize_t count = ::recv(socket_, into.data(), into.size(), 0);
  if (count > 0) return static_cast<int>(count);
  if (broken_.empty() && (count == 0 || errno != EAGAIN)) {
    broken_ = count == 0 ? "the connection was closed" : std::generic_category().message(errno);
  }
  return -1;
}

void TlsStream::throw_unless_waiting(int result) {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) {
    if (!broken_.empty()) throw Unreachable(broken_);
    return;
  }
  const int reason = ERR_GET_REASON(ERR_peek_last_error());
  const std::string text = take_openssl_error();
  if (reason == SSL_R_CERTIFICATE_VERIFY_FAILED || reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA) {
    // A lost node's address may have passed to another cluster, while its fellows still answer.
    throw Unreachable("the two ends' credentials are not from the same cluster (" + text + ")");
  }
  throw Unreachable("TLS failed: " + text);
}

bool TlsStream::handshake() {
  const InOpenssl inside;
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1) throw_unless_waiting(result);
  return result == 1;
}

Holder TlsStream::peer() const { return holder_of(*SSL_get0_peer_certificate(ssl_.get())); }

std::size_t TlsStream::read(std::span<char> into) {
  const InOpenssl inside;
  ERR_clear_error();  // SSL_get_error() would blame this call for an earlier one's error.
  std::size_t count = 0;
  const int result = SSL_read_ex(ssl_.get(), into.data(), into.size(), &count);
  if (result != 1) throw_unless_waiting(result);
  return count;
}

void TlsStream::write(std::string_view bytes) {
  if (bytes.size() <= longest_gathered) {
    gathered_ += bytes;
  } else {
    seal_gathered();
    seal(bytes);
  }
}

void TlsStream::seal(std::string_view bytes) {
  const InOpenssl inside;
  if (++seals_ % seals_for_each_key == 0) SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  std::size_t count = 0;
  if (SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &count) != 1) {
    broken_ = "TLS failed: " + take_openssl_error();
  }
}

void TlsStream::seal_gathered() {
  if (!gathered_.empty()) seal(gathered_);
  gathered_.clear();
}

bool TlsStream::flush(bool more_follows) {
  const int flags = MSG_NOSIGNAL | (more_follows ? MSG_MORE : 0);
  seal_gathered();
  while (sent_ < sealed_.size() && broken_.empty()) {
    const ssize_t count = ::send(socket_, &sealed_[sent_], sealed_.size() - sent_, flags);
    if (count >= 0) {
      sent_ += count;
    } else if (errno == EAGAIN) {
      return false;
    } else {
      broken_ = std::generic_category().message(errno);
    }
  }
  sealed_.clear();
  sent_ = 0;
  return true;
}

}  // namespace adhex::os
