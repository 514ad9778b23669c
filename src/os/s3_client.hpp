// Signed requests to one bucket. The keys, the region and the endpoint come from AWS's usual
// variables, and from nowhere else.
#pragma once

#include <map>
#include <mutex>

#include "base/bytes.hpp"
#include "os/curl.hpp"

namespace adhex::os {

/// A transfer is given a second for so many bytes, whether or not it shows progress.
inline constexpr std::uint64_t slowest_bytes_per_second = 256 << 10;

struct S3Settings {
  std::string key_id;
  std::string secret;
  std::string token;
  std::string region;
  std::string endpoint;     ///< Empty for Amazon's own.
  std::string authorities;  ///< A file of certificates, in place of the system's.

  static S3Settings from_environment();
  /// With a '/' at its end.
  std::string url_of(const std::string& bucket) const;
};

/// Whether the response is an error that may pass by itself.
bool may_pass(const Curl::Response& response);

/// Any number of threads may call at once.
class S3Client {
 public:
  explicit S3Client(S3Settings settings) : settings_(std::move(settings)) {}

  const std::string& region() const { return settings_.region; }

  struct Request {
    std::string method;
    std::string bucket;
    std::string object;
    std::map<std::string, std::string> query;
    std::vector<std::string> headers;
    std::vector<Bytes> body;
    std::function<void()> advanced = [] {};  ///< It runs whenever the transfer has got further.
  };
  /// Blocks. It tries only a few times, since callers repeat too, and the waits would multiply.
  /// It throws a Failure if there is no response, or a key is lacking.
  Curl::Response send(const Request& request);

 private:
  std::unique_ptr<Curl> take_handle();

  S3Settings settings_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Curl>> spare_;
};

}  // namespace adhex::os
