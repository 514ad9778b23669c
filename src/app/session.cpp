#include "app/session.hpp"

#include <algorithm>

#include "app/delivery.hpp"
#include "app/progress.hpp"
#include "app/terminal.hpp"
#include "app/wiring.hpp"
#include "client/estimate.hpp"
#include "protocol/limits.hpp"

namespace adhex::app {
namespace {

std::unique_ptr<client::LocalCluster> start_if_local(const SessionOptions& options,
                                                     const Job& job) {
  if (!options.is_local()) return nullptr;
  client::check_fits(job, options.capacities());
  return start_local_cluster(options.local_nodes());
}

client::Client connect_to(client::LocalCluster* local, const SessionOptions& options) {
  if (local == nullptr) return connect(options);
  return {*local, terminal_patience()};
}

}  // namespace

client::LocalNodes SessionOptions::local_nodes() const {
  return client::with_defaults({.count = std::max(nodes, 1), .threads = threads});
}

std::vector<Capacity> SessionOptions::capacities() const {
  std::vector<Capacity> all;
  if (is_local()) {
    const client::LocalNodes local = local_nodes();
    all.assign(local.count, {.threads = local.threads, .memory = local.memory});
    return all;
  }
  for (const NodeStatus& node : connect(*this).status().nodes) {
    if (node.member.state == Member::State::up) all.push_back(node.capacity);
  }
  return all;
}

client::Submission SessionOptions::prepare(formats::JobFile file) const {
  if (!is_local()) return connect(*this).prepare(std::move(file));
  const auto vet = [nodes = capacities()](const Job& job) { client::check_fits(job, nodes); };
  return {std::move(file), terminal_patience(), client::Submission::default_kept_bytes, vet};
}

void add_node_options(CLI::App& command, SessionOptions& options) {
  command.add_option("--nodes", options.nodes, "Node processes to start on this machine")
      ->check(CLI::Range(1, static_cast<int>(limits::nodes)));
  command
      .add_option("--threads", options.threads, "Compute threads for each; by default all cores")
      ->check(at_least(1));
}

Session::Session(const SessionOptions& options, const client::Submission& submission)
    : submission_(submission),
      local_(start_if_local(options, submission.job())),
      config_(local_ ? local_->config() : os::read_config(options.cluster_file())),
      client_(connect_to(local_.get(), options)) {
  if (local_) client_.await_nodes(options.local_nodes().count);
  id_ = client_.submit(submission, local_ ? "" : client::private_queue()).id;
}

Session::~Session() {
  if (local_) return;
  if (undelivered_) {
    print_note(fmt::format("the result is kept on the cluster: `adhex result {} --out DIR`", id_));
    return;
  }
  try {
    // client_ may have been interrupted.
    client::Client(config_, {.timeout = std::chrono::seconds(5)}).discard(id_);
  } catch (const std::exception& error) {
    print_note(fmt::format("job {} is left on the cluster: {}", id_, error.what()));
  }
}

void Session::wait() { watch(client_, id_, &submission_); }

formats::Result Session::result() {
  formats::Result found;
  client_.with_result(id_, false, [&](formats::Result& result) { found = std::move(result); });
  return found;
}

formats::Result Session::write_result(const std::filesystem::path& folder,
                                      formats::ArrayFormat format) {
  formats::Result written;
  const auto write = [&](const std::filesystem::path& place, bool even_if_doubted) {
    written =
        client_.write_result(id_, place, {.format = format, .even_if_doubted = even_if_doubted});
  };
  undelivered_ = true;  // Also if the next call fails.
  undelivered_ = client_.status(id_).summary.state == JobState::done;
  local_ ? deliver_examined(folder, write) : write(folder, false);
  undelivered_ = false;
  return written;
}

bool Session::stop_fit() {
  if (submission_.job().kind != JobKind::fit) return false;
  resume_after_interrupt();
  const JobStatus status = client_.status(id_);
  if (status.history.size() < 2 && !status.released) return false;
  print_note("stopping the fit at its last finished iteration; a second Ctrl-C gives that up");
  client_.change(id_, jobs::ChangeJob::Action::stop);
  client_.wait(id_, {}, &submission_);
  return true;
}

}  // namespace adhex::app
