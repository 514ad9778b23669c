#include "etcd/gateway.hpp"

#include <curl/curl.h>
#include <openssl/evp.h>

namespace adhex::etcd {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration doubt_period = 100ms;

}  // namespace

/// Keeps its socket open between calls.
class Gateway::Connection {
 public:
  explicit Connection(Tls& tls) {
    [[maybe_unused]] static const CURLcode ready = curl_global_init(CURL_GLOBAL_DEFAULT);
    multi_.reset(curl_multi_init());
    handle_.reset(curl_easy_init());
    headers_.reset(curl_slist_append(nullptr, "Expect:"));  // Saves a round trip on large bodies.
    ADHEX_CHECK(multi_ && handle_ && headers_);
    set(CURLOPT_HTTPHEADER, headers_.get());
    set(CURLOPT_PROXY, "");
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set(CURLOPT_CAPATH, nullptr);
    set_text(CURLOPT_CAINFO_BLOB, tls.authority);
    set_text(CURLOPT_SSLCERT_BLOB, tls.own.certificate);
    set_text(CURLOPT_SSLKEY_BLOB, tls.own.key);
    set(CURLOPT_WRITEFUNCTION, &append);
  }

  std::string post(const std::string& url, const std::string& body, Duration timeout,
                   const std::function<bool()>& is_pointless) {
    std::string reply;
    set(CURLOPT_URL, url.c_str());
    set(CURLOPT_POSTFIELDS, body.c_str());
    set(CURLOPT_WRITEDATA, &reply);
    set(CURLOPT_TIMEOUT_MS, std::max(1L, timeout / 1ms));
    if (const CURLcode code = perform(is_pointless); code != CURLE_OK) {
      fail("{}: {}", url, curl_easy_strerror(code));
    }
    long status = 0;
    curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
    if (status != 200) fail("{}: {}", url, reply);
    return reply;
  }

 private:
  CURLcode perform(const std::function<bool()>& is_pointless) {
    curl_multi_add_handle(multi_.get(), handle_.get());
    auto asked = Clock::now();
    int count = 0;
    while (curl_multi_perform(multi_.get(), &count) == CURLM_OK && count > 0) {
      if (Clock::now() - asked >= doubt_period) {
        if (is_pointless()) break;
        asked = Clock::now();
      }
      curl_multi_poll(multi_.get(), nullptr, 0, doubt_period / 1ms, nullptr);
    }
    const CURLMsg* ending = curl_multi_info_read(multi_.get(), &count);
    const CURLcode code = ending != nullptr ? ending->data.result : CURLE_ABORTED_BY_CALLBACK;
    curl_multi_remove_handle(multi_.get(), handle_.get());
    return code;
  }

  template <class T>
  void set(CURLoption option, T value) {
    const CURLcode code = curl_easy_setopt(handle_.get(), option, value);
    if (code != CURLE_OK) fail("libcurl refuses an option: {}", curl_easy_strerror(code));
  }
  void set_text(CURLoption option, std::string& text) {
    curl_blob blob{text.data(), text.size(), CURL_BLOB_COPY};
    set(option, &blob);
  }
  static std::size_t append(char* data, std::size_t /*one*/, std::size_t size, void* text) {
    static_cast<std::string*>(text)->append(data, size);
    return size;
  }

  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr,
                                                                       curl_slist_free_all};
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{nullptr, curl_multi_cleanup};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{nullptr, curl_easy_cleanup};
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

bool has_leader(Gateway& gateway) {
  try {
    return gateway.call("maintenance/status", Json::object(), 1s).contains("leader");
  } catch (const Failure&) {
    return false;
  }
}

bool is_leader(Gateway& gateway) {
  const Json status = gateway.call("maintenance/status", Json::object(), 1s);
  return status.contains("leader") && status.at("leader") == status.at("header").at("member_id");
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
