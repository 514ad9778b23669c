// One handle of libcurl. It keeps its connection open between requests.
#pragma once

#include <curl/curl.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace adhex::os {

class Curl {
 public:
  Curl();

  template <class T>
  void set(CURLoption option, T value) {
    const CURLcode code = curl_easy_setopt(handle_.get(), option, value);
    if (code != CURLE_OK) fail("libcurl refuses an option: {}", curl_easy_strerror(code));
  }
  void set_headers(const std::vector<std::string>& lines);

  struct Response {
    CURLcode code = CURLE_OK;  ///< Of the transfer.
    long status = 0;           ///< HTTP's.
    std::string body;
    std::map<std::string, std::string> headers;  ///< By their names in lower case.
  };
  /// Blocks. It gives up once `is_pointless` says so, which it asks ten times a second.
  Response perform(const std::function<bool()>& is_pointless = {});
  /// Of both bodies, so far.
  curl_off_t moved_bytes() const;

 private:
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr,
                                                                       curl_slist_free_all};
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{nullptr, curl_multi_cleanup};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{nullptr, curl_easy_cleanup};
};

}  // namespace adhex::os
