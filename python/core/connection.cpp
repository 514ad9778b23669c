#include "core/connection.hpp"

#include <algorithm>

#include "app/wiring.hpp"

namespace adhex::python {
namespace {

void log_delay(const std::string& reason) {
  const pybind11::gil_scoped_acquire gil;
  const auto logger = pybind11::module_::import("logging").attr("getLogger")("adhex");
  logger.attr("warning")("waiting: %s", reason);
}

}  // namespace

Connection::Connection(const std::filesystem::path& cluster_file)
    : config_(os::read_config(cluster_file)) {}

Connection::Connection(const client::LocalNodes& nodes) : local_(app::start_local_cluster(nodes)) {
  call([&](client::Client& client) { client.await_nodes(nodes.count); });
}

void Connection::close() {
  closed_ = true;
  lines_.clear();
  local_.reset();
}

std::shared_ptr<Connection::Line> Connection::borrow() {
  if (closed_) fail("the cluster has been closed");
  const auto idle = std::ranges::find(lines_, 1, &std::shared_ptr<Line>::use_count);
  if (idle != lines_.end()) return *idle;
  auto line = std::make_shared<Line>();
  const client::Patience patience{
      .interrupted = [this, &interrupt = line->interrupt] { return interrupt || closed_; },
      .on_delay = client::now_and_then(log_delay)};
  line->local = local_;
  local_ ? line->client.emplace(*local_, patience) : line->client.emplace(config_, patience);
  return lines_.emplace_back(std::move(line));
}

}  // namespace adhex::python
