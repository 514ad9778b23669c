#include "os/curl.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>

#include <chrono>

#include "protocol/in_openssl.hpp"

namespace adhex::os {
namespace {

std::size_t append_to_body(char* data, std::size_t /*one*/, std::size_t size, void* body) {
  static_cast<std::string*>(body)->append(data, size);
  return size;
}

std::size_t add_header(char* data, std::size_t /*one*/, std::size_t size, void* headers) {
  const std::string line(data, size);
  if (const std::size_t colon = line.find(':'); colon != std::string::npos) {
    static_cast<decltype(Curl::Response::headers)*>(headers)->insert_or_assign(
        boost::to_lower_copy(line.substr(0, colon)), boost::trim_copy(line.substr(colon + 1)));
  }
  return size;
}

}  // namespace

Curl::Curl() {
  const InOpenssl inside;
  [[maybe_unused]] static const CURLcode ready = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_.reset(curl_multi_init());
  handle_.reset(curl_easy_init());
  ADHEX_CHECK(multi_ && handle_);
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set(CURLOPT_WRITEFUNCTION, &append_to_body);
  set(CURLOPT_HEADERFUNCTION, &add_header);
}

void Curl::set_headers(const std::vector<std::string>& lines) {
  headers_.reset();
  for (const std::string& line : lines) {
    headers_.reset(curl_slist_append(headers_.release(), line.c_str()));
    ADHEX_CHECK(headers_ != nullptr);
  }
  set(CURLOPT_HTTPHEADER, headers_.get());
}

Curl::Response Curl::perform(const std::function<bool()>& is_pointless) {
  constexpr std::chrono::milliseconds doubt_period(100);
  Response response;
  set(CURLOPT_WRITEDATA, &response.body);
  set(CURLOPT_HEADERDATA, &response.headers);
  curl_multi_add_handle(multi_.get(), handle_.get());
  int count = 0;
  const auto goes_on = [&] {
    const InOpenssl inside;
    return curl_multi_perform(multi_.get(), &count) == CURLM_OK && count > 0;
  };
  for (auto asked = std::chrono::steady_clock::now(); goes_on();) {
    if (is_pointless && std::chrono::steady_clock::now() - asked >= doubt_period) {
      if (is_pointless()) break;
      asked = std::chrono::steady_clock::now();
    }
    curl_multi_poll(multi_.get(), nullptr, 0, doubt_period.count(), nullptr);
  }
  const CURLMsg* ending = curl_multi_info_read(multi_.get(), &count);
  response.code = ending != nullptr ? ending->data.result : CURLE_ABORTED_BY_CALLBACK;
  curl_multi_remove_handle(multi_.get(), handle_.get());
  curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &response.status);
  return response;
}

curl_off_t Curl::moved_bytes() const {
  curl_off_t sent = 0;
  curl_off_t received = 0;
  curl_easy_getinfo(handle_.get(), CURLINFO_SIZE_UPLOAD_T, &sent);
  curl_easy_getinfo(handle_.get(), CURLINFO_SIZE_DOWNLOAD_T, &received);
  return sent + received;
}

}  // namespace adhex::os
