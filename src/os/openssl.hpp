// OpenSSL's objects with owners, and its errors as Failures.
#pragma once

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>

#include "os/credentials.hpp"

namespace adhex::os {

struct OpensslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(BIGNUM* object) const { BN_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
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
