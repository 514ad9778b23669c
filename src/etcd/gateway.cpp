#include "etcd/gateway.hpp"

#include <openssl/evp.h>

#include "os/curl.hpp"

namespace adhex::etcd {

using namespace std::chrono_literals;

/// Keeps its socket open between calls.
class Gateway::Connection {
 public:
  explicit Connection(Tls& tls) {
    curl_.set_headers({"Expect:"});  // Saves a round trip on large bodies.
    curl_.set(CURLOPT_PROXY, "");
    curl_.set(CURLOPT_CAPATH, nullptr);
    set_text(CURLOPT_CAINFO_BLOB, tls.authority);
    set_text(CURLOPT_SSLCERT_BLOB, tls.own.certificate);
    set_text(CURLOPT_SSLKEY_BLOB, tls.own.key);
  }

  std::string post(const std::string& url, const std::string& body, Duration timeout,
                   const std::function<bool()>& is_pointless) {
    curl_.set(CURLOPT_URL, url.c_str());
    curl_.set(CURLOPT_POSTFIELDS, body.c_str());
    curl_.set(CURLOPT_TIMEOUT_MS, std::max(1L, timeout / 1ms));
    os::Curl::Response response = curl_.perform(is_pointless);
    if (response.code != CURLE_OK) fail("{}: {}", url, curl_easy_strerror(response.code));
    if (response.status != 200) fail("{}: {}", url, response.body);
    return std::move(response.body);
  }

 private:
  void set_text(CURLoption option, std::string& text) {
    curl_blob blob{text.data(), text.size(), CURL_BLOB_COPY};
    curl_.set(option, &blob);
  }

  os::Curl curl_;
};

Tls make_tls(const os::Credential& authority, const os::Address& address) {
  return {authority.certificate, os::issue(authority, {os::Role::node, "etcd"},
                                           {address.host, client_address(address).host})};
}

os::Address client_address(const os::Address& address) {
  return {address.is_loopback() ? address.listen_host() : "127.0.0.1", address.etcd_client().port};
}

Gateway::Gateway(const os::Address& address, Tls tls)
    : url_(fmt::format("https://{}/v3/", client_address(address).text())), tls_(std::move(tls)) {}

Gateway::~Gateway() = default;

Json Gateway::call(std::string_view method, const Json& request, Duration timeout) {
  return post(method, request, timeout, [this] { return closed_.load(); });
}

Json Gateway::call_in_term(std::string_view method, const Json& request, Duration timeout) {
  return post(method, request, timeout, [this, term = term_.load()] {
    return closed_ || (has_leader(*this) && term_ != term);
  });
}

Json Gateway::post(std::string_view method, const Json& request, Duration timeout,
                   const std::function<bool()>& is_pointless) {
  if (closed_) fail("the node is stopping");
  std::unique_ptr<Connection> connection = take_connection();
  Json reply = Json::parse(
      connection->post(url_ + std::string(method), request.dump(), timeout, is_pointless), nullptr,
      /*allow_exceptions=*/false);
  if (!reply.is_object()) fail("etcd's answer to {} is garbled", method);
  if (reply.contains("header")) term_ = number_at(reply["header"], "raft_term");
  const std::lock_guard lock(mutex_);
  spare_.push_back(std::move(connection));
  return reply;
}

std::unique_ptr<Gateway::Connection> Gateway::take_connection() {
  const std::lock_guard lock(mutex_);
  if (spare_.empty()) return std::make_unique<Connection>(tls_);
  std::unique_ptr<Connection> connection = std::move(spare_.back());
  spare_.pop_back();
  return connection;
}

Pulse pulse_of(Gateway& gateway) {
  const auto asked = std::chrono::steady_clock::now();
  try {
    const Json status = gateway.call("maintenance/status", Json::object(), call_timeout);
    const bool leads = status.value("leader", Json()) == status.at("header").at("member_id");
    return leads ? Pulse::leads : Pulse::follows;
  } catch (const Failure&) {
    if (std::chrono::steady_clock::now() - asked < call_timeout / 2) throw;
    return Pulse::silent;
  }
}

bool has_leader(Gateway& gateway) {
  try {
    return gateway.call("maintenance/status", Json::object(), 1s).contains("leader");
  } catch (const Failure&) {
    return false;
  }
}

std::int64_t revision_learnt(Gateway& gateway) {
  const Json status = gateway.call("maintenance/status", Json::object(), 1s);
  return status.value("isLearner", false) ? number_at(status.at("header"), "revision") : 0;
}

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

std::string bytes_at(const Json& object, const char* field) {
  const std::string text = object.value(field, "");
  std::string bytes(text.size() / 4 * 3, '\0');
  if (EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()),
                      static_cast<int>(text.size())) < 0) {
    fail("etcd's {} is not base 64", field);
  }
  bytes.resize(bytes.size() - (text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0));
  return bytes;
}

std::int64_t number_at(const Json& object, const char* field) {
  return std::stoll(object.value(field, "0"));
}

}  // namespace adhex::etcd
