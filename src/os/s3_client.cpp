#include "os/s3_client.hpp"

#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <deque>
#include <random>
#include <thread>

#include "os/files.hpp"
#include "protocol/in_openssl.hpp"

namespace adhex::os {
namespace {

/// The first of them that is not empty.
std::string variable(std::initializer_list<const char*> names, const char* otherwise = "") {
  for (const char* name : names) {
    const char* value = ::secure_getenv(name);
    if (value != nullptr && *value != '\0') return value;
  }
  return otherwise;
}

/// For messages. A password may have any character, and the URL may be malformed, so it hides all
/// that comes before the last '@'.
std::string without_password(const std::string& url) {
  const std::size_t at = url.rfind('@');
  return at == std::string::npos ? url : "***" + url.substr(at);
}

/// Older releases of libcurl sign a URL as it is given, so it must have the form that S3 signs.
std::string url_encoded(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> encoded(
      curl_easy_escape(nullptr, text.c_str(), 0), curl_free);
  ADHEX_CHECK(encoded != nullptr);
  return encoded.get();
}

std::string path_and_query(const S3Client::Request& request) {
  std::string text;
  for (const char letter : request.object) text += letter == '/' ? "/" : url_encoded({letter});
  char joint = '?';
  for (const auto& [name, value] : request.query)
    text += fmt::format("{}{}={}", std::exchange(joint, '&'), name, url_encoded(value));
  return text;
}

std::string sha256_of(const std::vector<Bytes>& parts) {
  const InOpenssl inside;
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> hasher(EVP_MD_CTX_new(),
                                                                       EVP_MD_CTX_free);
  ADHEX_CHECK(hasher && EVP_DigestInit(hasher.get(), EVP_sha256()));
  for (const Bytes& part : parts)
    ADHEX_CHECK(EVP_DigestUpdate(hasher.get(), part.data(), part.size()));
  std::array<unsigned char, 32> digest{};
  ADHEX_CHECK(EVP_DigestFinal(hasher.get(), digest.data(), nullptr));
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::size_t take_from_body(char* buffer, std::size_t /*one*/, std::size_t room, void* unsent) {
  auto& parts = *static_cast<std::deque<Bytes>*>(unsent);
  std::size_t filled = 0;
  while (!parts.empty() && filled < room) {
    Bytes& part = parts.front();
    const std::size_t count = part.view().copy(buffer + filled, room - filled);
    filled += count;
    part = part.slice(count, part.size() - count);
    if (part.empty()) parts.pop_front();
  }
  return filled;
}

}  // namespace

/// A server that can't be reached at all is more often a slip than a fault.
bool may_pass(const Curl::Response& response) {
  constexpr std::array unreachable{CURLE_COULDNT_RESOLVE_HOST, CURLE_COULDNT_RESOLVE_PROXY,
                                   CURLE_COULDNT_CONNECT,      CURLE_PEER_FAILED_VERIFICATION,
                                   CURLE_SSL_CACERT_BADFILE,   CURLE_URL_MALFORMAT};
  constexpr std::array<long, 8> passing{307, 408, 409, 429, 500, 502, 503, 504};
  if (response.code != CURLE_OK) return std::ranges::count(unreachable, response.code) == 0;
  return std::ranges::count(passing, response.status) > 0 ||
         (response.status == 400 && response.body.find(">RequestTimeout<") != std::string::npos);
}

S3Settings S3Settings::from_environment() {
  return {variable({"AWS_ACCESS_KEY_ID"}),
          variable({"AWS_SECRET_ACCESS_KEY"}),
          variable({"AWS_SESSION_TOKEN"}),
          variable({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1"),
          variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}),
          variable({"AWS_CA_BUNDLE"})};
}

std::string S3Settings::url_of(const std::string& bucket) const {
  if (!endpoint.empty()) {
    if (!endpoint.starts_with("http://") && !endpoint.starts_with("https://")) {
      bad_input("AWS_ENDPOINT_URL must begin with https:// or http://, and is '{}'",
                without_password(endpoint));
    }
    return fmt::format("{}/{}/", endpoint.substr(0, endpoint.find_last_not_of('/') + 1), bucket);
  }
  // Amazon's certificate does not cover a host name with a bucket that has a dot.
  if (bucket.find('.') != std::string::npos)
    return fmt::format("https://s3.{}.amazonaws.com/{}/", region, bucket);
  return fmt::format("https://{}.s3.{}.amazonaws.com/", bucket, region);
}

std::unique_ptr<Curl> S3Client::take_handle() {
  constexpr long seconds_to_connect = 5;
  if (settings_.key_id.empty() || settings_.secret.empty())
    bad_input("a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment");
  if (const std::scoped_lock lock(mutex_); !spare_.empty()) {
    std::unique_ptr<Curl> handle = std::move(spare_.back());
    spare_.pop_back();
    return handle;
  }
  auto handle = std::make_unique<Curl>();
  handle->set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", settings_.region).c_str());
  handle->set(CURLOPT_USERNAME, settings_.key_id.c_str());
  handle->set(CURLOPT_PASSWORD, settings_.secret.c_str());
  if (!settings_.authorities.empty()) handle->set(CURLOPT_CAINFO, settings_.authorities.c_str());
  handle->set(CURLOPT_CONNECTTIMEOUT, seconds_to_connect);
  handle->set(CURLOPT_LOW_SPEED_LIMIT, 1L);
  // A connection that dies without a word is noticed before a large upload's time is up.
  handle->set(CURLOPT_TCP_KEEPALIVE, 1L);
  handle->set(CURLOPT_TCP_KEEPIDLE, seconds_to_connect);
  handle->set(CURLOPT_TCP_KEEPINTVL, 1L);
  handle->set(CURLOPT_READFUNCTION, &take_from_body);
  return handle;
}

Curl::Response S3Client::send(const Request& request) {
  using namespace std::chrono_literals;
  const std::string url = settings_.url_of(request.bucket);
  std::vector<std::string> headers = request.headers;
  headers.push_back("x-amz-content-sha256: " + sha256_of(request.body));
  if (!settings_.token.empty()) headers.push_back("x-amz-security-token: " + settings_.token);
  curl_off_t size = 0;
  for (const Bytes& part : request.body) size += static_cast<curl_off_t>(part.size());

  std::unique_ptr<Curl> handle = take_handle();
  handle->set_headers(headers);
  handle->set(CURLOPT_URL, (url + path_and_query(request)).c_str());
  handle->set(CURLOPT_UPLOAD, request.method == "PUT" ? 1L : 0L);
  handle->set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  handle->set(CURLOPT_INFILESIZE_LARGE, size);
  // A gateway may take a pack at once, and be silent while it passes that on.
  constexpr long seconds_of_silence = 15;
  handle->set(CURLOPT_LOW_SPEED_TIME,
              seconds_of_silence + static_cast<long>(size / slowest_bytes_per_second));
  curl_off_t furthest = 0;
  const auto watch = [&] {
    if (const curl_off_t moved = handle->moved_bytes(); moved > furthest) {
      furthest = moved;
      request.advanced();
    }
    return false;
  };
  int tries_left = 5;
  for (auto pause = 100ms;; pause = std::min(2 * pause, 1000ms)) {
    std::deque<Bytes> unsent(request.body.begin(), request.body.end());
    handle->set(CURLOPT_READDATA, &unsent);
    Curl::Response response = handle->perform(watch);
    if ((response.code != CURLE_OK || may_pass(response)) && --tries_left > 0) {
      // The next try advances again once it has done more than fill buffers, unless this one hung.
      constexpr curl_off_t buffered_bytes = 1 << 20;
      if (response.code != CURLE_OPERATION_TIMEDOUT) furthest = std::min(furthest, buffered_bytes);
      // Nodes that were throttled together must not return together.
      std::this_thread::sleep_for(pause + pause * (std::random_device()() % 100) / 100);
      continue;
    }
    if (response.code != CURLE_OK) {
      throw FileFailure(may_pass(response) ? EAGAIN : EIO,
                        fmt::format("cannot reach {}: {}", without_password(url),
                                    curl_easy_strerror(response.code)));
    }
    const std::scoped_lock lock(mutex_);
    spare_.push_back(std::move(handle));
    return response;
  }
}

}  // namespace adhex::os
