#include "os/credentials.hpp"

#include <fmt/ranges.h>
#include <openssl/pem.h>
#include <asio/ip/address.hpp>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "os/openssl.hpp"

namespace adhex::os {
namespace {

/// A certificate's organisational unit, in the order of Role.
constexpr std::array<std::string_view, 4> role_names = {"node", "operator", "researcher", "owner"};

void add_to_subject(X509& certificate, int field, std::string_view value) {
  const auto* text = reinterpret_cast<const unsigned char*>(value.data());
  check_openssl(
      X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field, MBSTRING_UTF8, text,
                                 static_cast<int>(value.size()), -1, 0) == 1,
      "name a certificate");
}

std::string subject_field(const X509& certificate, int field) {
  std::array<char, 128> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field, text.data(), text.size());
  return text.data();
}

void add_extension(X509& certificate, int kind, const std::string& value) {
  const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()));
  check_openssl(extension && X509_add_ext(&certificate, extension.get(), -1) == 1,
                "extend a certificate");
}

Owned<EVP_PKEY> make_key() {
  Owned<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  check_openssl(key != nullptr, "make a key");
  return key;
}

Owned<X509> unsigned_certificate(EVP_PKEY& key, std::string_view unit, std::string_view name) {
  constexpr int serial_bits = 127;
  Owned<X509> made(X509_new());
  const Owned<BIGNUM> serial(BN_new());
  check_openssl(BN_rand(serial.get(), serial_bits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
                    BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(made.get())) != nullptr,
                "number a certificate");
  X509_set_version(made.get(), X509_VERSION_3);
  ASN1_TIME_set_string_X509(X509_getm_notBefore(made.get()), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(made.get()), "99991231235959Z");
  X509_set_pubkey(made.get(), &key);
  add_to_subject(*made, NID_organizationalUnitName, unit);
  add_to_subject(*made, NID_commonName, name);
  return made;
}

void sign(X509& certificate, const X509& issuer, EVP_PKEY& issuer_key) {
  X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer));
  check_openssl(X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0, "sign a certificate");
}

template <class Write>
std::string written_by(Write write) {
  const Owned<BIO> memory(BIO_new(BIO_s_mem()));
  check_openssl(write(memory.get()) == 1, "write a credential");
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

Credential as_pem(const X509& certificate, const EVP_PKEY& key) {
  return {written_by([&](BIO* out) { return PEM_write_bio_X509(out, &certificate); }),
          written_by([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, &key, nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

std::string alternative_names(std::vector<std::string> hosts) {
  for (std::string& host : hosts) {
    std::error_code not_a_number;
    asio::ip::make_address(host, not_a_number);
    host.insert(0, not_a_number ? "DNS:" : "IP:");
  }
  return fmt::to_string(fmt::join(hosts, ","));
}

}  // namespace

Credential make_authority(const std::string& name) {
  const InOpenssl inside;
  const Owned<EVP_PKEY> key = make_key();
  const Owned<X509> certificate = unsigned_certificate(*key, "authority", name);
  add_extension(*certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*certificate, NID_key_usage, "critical,keyCertSign");
  sign(*certificate, *certificate, *key);
  return as_pem(*certificate, *key);
}

Credential issue(const Credential& authority, const Holder& holder,
                 const std::vector<std::string>& hosts) {
  if (authority.key.empty()) {
    bad_input(
        "this is a client's or a researcher's cluster file; only the operator's cluster.toml can "
        "do that");
  }
  const InOpenssl inside;
  const Owned<EVP_PKEY> key = make_key();
  const std::string_view role = role_names.at(static_cast<std::size_t>(holder.role));
  const Owned<X509> certificate = unsigned_certificate(*key, role, holder.name);
  add_extension(*certificate, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(*certificate, NID_key_usage, "critical,digitalSignature");
  add_extension(*certificate, NID_ext_key_usage, "serverAuth,clientAuth");
  if (!hosts.empty()) add_extension(*certificate, NID_subject_alt_name, alternative_names(hosts));
  sign(*certificate, *parse_certificate(authority.certificate), *parse_key(authority.key));
  return as_pem(*certificate, *key);
}

Holder holder_of(const X509& certificate) {
  const InOpenssl inside;
  const std::string unit = subject_field(certificate, NID_organizationalUnitName);
  const auto* role = std::find(role_names.begin(), role_names.end(), unit);
  if (role == role_names.end()) fail("a certificate has the unknown role '{}'", unit);
  return {static_cast<Role>(role - role_names.begin()), subject_field(certificate, NID_commonName)};
}

}  // namespace adhex::os
