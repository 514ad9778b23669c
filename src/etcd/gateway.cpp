#include "etcd/gateway.hpp"

#include <boost/endian/conversion.hpp>

#include "os/curl.hpp"

namespace adhex::etcd {

using namespace std::chrono_literals;

namespace {

constexpr std::string_view grpc_type = "application/grpc";
/// A message follows a byte that says whether it is compressed, and its length in four.
constexpr std::size_t frame_bytes = 5;

std::string frame_of(std::size_t length) {
  std::string frame(frame_bytes, '\0');
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&frame[1]), length);
  return frame;
}

}  // namespace

/// Keeps its socket open between calls.
class Gateway::Connection {
 public:
  explicit Connection(Tls& tls) {
    curl_.set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_2TLS});
    curl_.set(CURLOPT_PROXY, "");
    curl_.set(CURLOPT_CAPATH, nullptr);
    set_text(CURLOPT_CAINFO_BLOB, tls.authority);
    set_text(CURLOPT_SSLCERT_BLOB, tls.own.certificate);
    set_text(CURLOPT_SSLKEY_BLOB, tls.own.key);
  }

  std::string post(const std::string& url, std::string_view type, const std::string& body,
                   Duration timeout, const std::function<bool()>& is_pointless) {
    curl_.set_headers({fmt::format("Content-Type: {}", type), "TE: trailers"});
    curl_.set(CURLOPT_URL, url.c_str());
    curl_.set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
    curl_.set(CURLOPT_POSTFIELDS, body.data());
    curl_.set(CURLOPT_TIMEOUT_MS, std::max(1L, timeout / 1ms));
    os::Curl::Response response = curl_.perform(is_pointless);
    if (response.code != CURLE_OK) fail("{}: {}", url, curl_easy_strerror(response.code));
    if (response.status != 200) fail("{}: {}", url, response.body);
    if (type == grpc_type && response.headers["grpc-status"] != "0")
      fail("{}: {}", url, response.headers["grpc-message"]);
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
    : url_(fmt::format("https://{}/", client_address(address).text())), tls_(std::move(tls)) {}

Gateway::~Gateway() = default;

Json Gateway::call(std::string_view method, const Json& request, Duration timeout) {
  const std::string body = post(fmt::format("v3/{}", method), "application/json", request.dump(),
                                timeout, Until::timeout);
  Json reply = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object()) fail("etcd's answer to {} is garbled", method);
  if (reply.contains("header")) term_ = number_at(reply["header"], "raft_term");
  return reply;
}

template <class Reply>
Reply Gateway::call_by_grpc(const char* method, const std::string& request, Duration timeout,
                            Until until) {
  const std::string body = post(fmt::format("etcdserverpb.KV/{}", method), grpc_type,
                                frame_of(request.size()) + request, timeout, until);
  if (!body.starts_with(frame_of(body.size() - frame_bytes)))
    fail("etcd's answer to {} is garbled", method);
  Reply reply = Reply::decode(std::string_view(body).substr(frame_bytes));
  term_ = reply.header.term;
  return reply;
}

Page Gateway::call(const RangeRequest& request, Duration timeout, Until until) {
  return call_by_grpc<Page>("Range", request.encode(), timeout, until);
}

Txn::Reply Gateway::call(const Txn& txn, Duration timeout, Until until) {
  return call_by_grpc<Txn::Reply>("Txn", txn.encode(), timeout, until);
}

std::string Gateway::post(const std::string& path, std::string_view type, const std::string& body,
                          Duration timeout, Until until) {
  if (closed_) fail("the node is stopping");
  const auto is_pointless = [this, until, term = term_.load()] {
    return closed_ || (until == Until::end_of_term && has_leader(*this) && term_ != term);
  };
  std::unique_ptr<Connection> connection = take_connection();
  std::string answer = connection->post(url_ + path, type, body, timeout, is_pointless);
  const std::lock_guard lock(mutex_);
  spare_.push_back(std::move(connection));
  return answer;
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

std::int64_t number_at(const Json& object, const char* field) {
  return std::stoll(object.value(field, "0"));
}

}  // namespace adhex::etcd
