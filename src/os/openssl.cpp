#include "os/openssl.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/error.hpp"

namespace adhex::os {
namespace {

Owned<BIO> reader_of(const std::string& text) {
  return Owned<BIO>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

/// OpenSSL's default would ask for a password on the terminal.
int no_password(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*data*/) { return -1; }

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "no reason given";
}

void check_openssl(bool succeeded, const char* action) {
  if (!succeeded) fail("cannot {}: {}", action, take_openssl_error());
}

Owned<X509> parse_certificate(const std::string& pem) {
  Owned<X509> certificate(PEM_read_bio_X509(reader_of(pem).get(), nullptr, no_password, nullptr));
  if (!certificate)
    bad_input("the cluster file has a damaged certificate: {}", take_openssl_error());
  return certificate;
}

Owned<EVP_PKEY> parse_key(const std::string& pem) {
  Owned<EVP_PKEY> key(PEM_read_bio_PrivateKey(reader_of(pem).get(), nullptr, no_password, nullptr));
  if (!key) bad_input("the cluster file has a damaged key: {}", take_openssl_error());
  return key;
}

}  // namespace adhex::os
