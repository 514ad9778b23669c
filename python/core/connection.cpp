#include "core/connection.hpp"

#include <algorithm>
#include <utility>

#include "app/wiring.hpp"

namespace adhex::python {
namespace {

std::function<void(const std::string&)> delay_logger() {
  return client::now_and_then([](const std::string& reason) { log_warning("waiting: " + reason); });
}

/// Only srun can keep it waiting.
std::shared_ptr<client::LocalCluster> start_nodes(const client::LocalNodes& nodes) {
  if (!nodes.slurm) return app::start_local_cluster(nodes);
  std::atomic<bool> interrupt = false;
  return interruptibly(interrupt, {}, 0, [&] {
    return app::start_local_cluster(
        nodes, {.interrupted = [&] { return interrupt.load(); }, .on_delay = delay_logger()});
  });
}

}  // namespace

void log_warning(const std::string& text) {
  with_gil([&] {
    const auto logger = pybind11::module_::import("logging").attr("getLogger")("adhex");
    logger.attr("warning")("%s", pybind11::bytes(text).attr("decode")("utf-8", "replace"));
  });
}

Connection::Connection(const std::filesystem::path& cluster_file)
    : config_(os::read_config(cluster_file)), file_(absolute(cluster_file)) {}

Connection::Connection(const client::LocalNodes& nodes)
    : local_(start_nodes(nodes)),
      config_(local_->config()),
      file_(absolute(local_->config_file())) {
  call([&](client::Client& client) { client.await_nodes(config_.nodes.size() - 1); });
}

/// A child process shares its parent's sockets and has none of its threads. So it never uses or
/// destroys what it inherited, and makes links of its own, as any other client of the cluster.
void Connection::notice_fork() {
  if (std::exchange(process_, ::getpid()) == ::getpid()) return;
  static auto* const inherited = new std::vector<std::shared_ptr<void>>();
  inherited->push_back(std::move(local_));
  inherited->insert(inherited->end(), lines_.begin(), lines_.end());
  lines_.clear();
}

std::optional<NodeName> Connection::last_survivor() {
  notice_fork();
  try {
    if (local_) client::Survivors(*local_).check_can_compute();
    return std::nullopt;
  } catch (const client::TooFewNodes& loss) {
    return loss.survivor();
  }
}

void Connection::close() {
  notice_fork();
  closed_ = true;
  lines_.clear();
  local_.reset();
}

std::shared_ptr<Connection::Line> Connection::borrow() {
  if (closed_) fail("the cluster has been closed");
  notice_fork();
  const auto idle = std::ranges::find(lines_, 1, &std::shared_ptr<Line>::use_count);
  if (idle != lines_.end()) return *idle;
  auto line = std::make_shared<Line>();
  const client::Patience patience{
      .interrupted = [this, &interrupt = line->interrupt] { return interrupt || closed_; },
      .on_delay = delay_logger()};
  line->local = local_;
  local_ ? line->client.emplace(*local_, patience) : line->client.emplace(config_, patience);
  return lines_.emplace_back(std::move(line));
}

}  // namespace adhex::python
