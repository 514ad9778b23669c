#include "app/status_server.hpp"

#include <httplib.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <future>
#include <map>
#include <mutex>
#include <regex>

#include "app/metrics.hpp"
#include "app/progress.hpp"
#include "app/status_page.hpp"
#include "app/terminal.hpp"

namespace adhex::app {
namespace {

using namespace std::chrono_literals;
using httplib::Request;
using httplib::Response;
using Handled = httplib::Server::HandlerResponse;

constexpr const char* loopback = "127.0.0.1";

std::string choose_token() {
  const char* given = std::getenv("ADHEX_STATUS_TOKEN");
  if (given == nullptr) return client::random_key();
  if (!std::regex_match(given, std::regex("[A-Za-z0-9_-]{16,200}"))) {
    bad_input("ADHEX_STATUS_TOKEN must be 16 to 200 letters, digits, '_' or '-'");
  }
  return given;
}

bool same_secret(const std::string& a, const std::string& b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

void require_token(httplib::Server& server, const std::string& token) {
  server.set_pre_routing_handler([token](const Request& request, Response& response) {
    if (same_secret(request.get_param_value("token"), token) ||
        same_secret(request.get_header_value("Authorization"), "Bearer " + token)) {
      return Handled::Unhandled;
    }
    response.status = 403;
    response.set_content("Open the address that `adhex status --serve` printed.\n", "text/plain");
    return Handled::Handled;
  });
}

void harden(httplib::Server& server) {
  server.set_default_headers(
      {{"Content-Security-Policy",
        "default-src 'none'; script-src 'unsafe-inline'; "
        "style-src 'unsafe-inline'; connect-src 'self'; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"},
       {"Referrer-Policy", "no-referrer"},
       {"Cache-Control", "no-store"}});
  server.set_payload_max_length(0);
  server.set_keep_alive_timeout(1);
  // The library's default, SO_REUSEPORT, would let a second server share the port unnoticed.
  server.set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
}

/// The leader's overview leaves out a finished job's history and recoveries, which it would have to
/// load. They never change, so they are asked for once.
class Overview {
 public:
  explicit Overview(client::Client& client) : client_(client) {}

  std::string json() {
    ClusterStatus cluster = client_.status();
    add_stories(cluster.jobs);
    Json json = client::to_json(cluster);
    for (std::size_t i = 0; i < cluster.jobs.size(); ++i) {
      json["jobs"][i]["description"] = describe(cluster.jobs[i]);
    }
    return client::to_text(json);
  }

  std::string metrics() { return metrics_text(client_.status()); }

 private:
  /// With the date, since ids recur in a cluster that is made afresh.
  using Key = std::pair<JobId, std::int64_t>;

  void add_stories(std::vector<JobStatus>& jobs) {
    const std::scoped_lock lock(mutex_);
    std::map<Key, JobStatus> shown;
    for (JobStatus& job : jobs) {
      if (!job.released) continue;
      const Key key{job.summary.id, job.summary.date};
      const JobStatus& full = shown[key] =
          released_.contains(key) ? released_.at(key) : in_full(job);
      job.history = full.history;
      job.recoveries = full.recoveries;
    }
    released_ = std::move(shown);
  }

  JobStatus in_full(const JobStatus& job) {
    try {
      return client_.status({job.summary.id});
    } catch (const Failure& failure) {
      if (failure.kind() != FailureKind::bad_input) throw;
      return job;  // It has just been removed.
    }
  }

  client::Client& client_;
  std::mutex mutex_;
  std::map<Key, JobStatus> released_;
};

httplib::Server::Handler showing(std::function<std::string()> text, const char* type) {
  return [text = std::move(text), type](const Request&, Response& response) {
    try {
      response.set_content(text(), type);
    } catch (const Failure& failure) {
      response.status = 503;
      response.set_content(failure.what(), "text/plain; charset=utf-8");
    }
  };
}

void add_pages(httplib::Server& server, Overview& overview) {
  server.Get("/", showing([] { return status_page; }, "text/html; charset=utf-8"));
  server.Get("/status", showing([&] { return overview.json(); }, "application/json"));
  server.Get("/metrics", showing([&] { return overview.metrics(); }, "text/plain; version=0.0.4"));
}

int bind(httplib::Server& server, int port) {
  if (port == 0)
    port = server.bind_to_any_port(loopback);
  else if (!server.bind_to_port(loopback, port))
    fail("port {} is taken, or not allowed", port);
  if (port < 0) fail("can't listen on loopback");
  return port;
}

void announce(int port, const std::string& token, bool json) {
  const auto address = [&](const char* path) {
    return fmt::format("http://{}:{}/{}?token={}", loopback, port, path, token);
  };
  if (json) return print_json({{"page", address("")}, {"metrics", address("metrics")}});
  print_table({{"page", address("")}, {"metrics", address("metrics")}});
}

}  // namespace

void serve_status(const ClientOptions& options, int port) {
  const std::string token = choose_token();
  client::Client client = connect(options);
  client.status();
  Overview overview(client);
  httplib::Server server;
  harden(server);
  require_token(server, token);
  add_pages(server, overview);
  announce(bind(server, port), token, options.json);

  const client::Patience patience = terminal_patience();
  auto serving = std::async(std::launch::async, [&] { return server.listen_after_bind(); });
  while (serving.wait_for(50ms) != std::future_status::ready) {
    if (patience.interrupted()) server.stop();
  }
  if (!serving.get()) fail("the status page's socket failed");
}

}  // namespace adhex::app
