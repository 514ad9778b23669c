// OpenSSL's objects with owners, and its errors as Failures.
#pragma once

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>

#include "os/credentials.hpp"
#include "protocol/in_openssl.hpp"

namespace adhex::os {

class OpensslDeleter {
 public:
  void operator()(auto* object) const {
    const InOpenssl inside;
    free(object);
  }

 private:
  static void free(BIO* object) { BIO_free(object); }
  static void free(BIGNUM* object) { BN_free(object); }
  static void free(EVP_PKEY* object) { EVP_PKEY_free(object); }
  static void free(SSL* object) { SSL_free(object); }
  static void free(SSL_CTX* object) { SSL_CTX_free(object); }
  static void free(X509* object) { X509_free(object); }
  static void free(X509_EXTENSION* object) { X509_EXTENSION_free(object); }
};

template <class T>
using Owned = std::unique_ptr<T, OpensslDeleter>;

/// The reason for this thread's last error, which is then forgotten.
std::string take_openssl_error();

/// Throws a Failure with OpenSSL's reason unless `succeeded`.
void check_openssl(bool succeeded, const char* action);

/// Text that is no such PEM is bad input.
Owned<X509> parse_certificate(const std::string& pem);
Owned<EVP_PKEY> parse_key(const std::string& pem);

/// Whom a certificate made by issue() names.
Holder holder_of(const X509& certificate);

}  // namespace adhex::os
