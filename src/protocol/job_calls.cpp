#include "protocol/job_calls.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "protocol/limits.hpp"

namespace adhex::jobs {

Bytes encode_request(const Request& request) { return encode(request); }

Request decode_request(const Bytes& bytes) {
  if (bytes.size() > limits::request_bytes) {
    bad_input("the request has {} bytes, and the limit is {}", bytes.size(), limits::request_bytes);
  }
  return decode<Request>(bytes);
}

Bytes encode_reply(const Reply& reply) { return encode(reply); }

Reply decode_reply(const Bytes& bytes) { return decode<Reply>(bytes); }

Duration patience_of(const Request& request) {
  const auto asked = [](const auto& call) {
    if constexpr (requires { call.patience; }) return call.patience;
    return Duration{};
  };
  return std::clamp<Duration>(std::visit(asked, request), Duration{}, limits::longest_wait);
}

}  // namespace adhex::jobs
