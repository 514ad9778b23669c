// status, and the operator's commands that change what it shows of a node.
#include "app/commands.hpp"
#include "app/progress.hpp"
#include "app/status_server.hpp"
#include "app/terminal.hpp"
#include "app/waiting.hpp"
#include "base/sizes.hpp"

namespace adhex::app {
namespace {

using NodeAction = jobs::ChangeNode::Action;

struct StatusOptions : ClientOptions {
  JobId id = 0;
  bool serve = false;
  int port = 0;
};

struct NodeChangeOptions : ClientOptions {
  NodeName node;
};

void print_job_status(const JobStatus& status) {
  const JobSummary& job = status.summary;
  Table rows{{"job", fmt::format("{} ({}) {}", job.id, client::name_of(job.kind), job.label)},
             {"queue", job.queue},
             {"state", describe(status)}};
  if (job.loss) rows.push_back({"loss", fmt::format("{}", *job.loss)});
  if (job.state == JobState::running) {
    rows.push_back({"nodes", fmt::format("{}", fmt::join(status.nodes, " "))});
    rows.push_back({"slowest node", status.standing.waiting_for});
  }
  for (const Recovery& recovery : status.recoveries) rows.push_back({"", describe(recovery)});
  for (const std::string& warning : status.warnings) rows.push_back({"warning", warning});
  print_table(rows);
  if (!status.history.empty()) print_line(iteration_heading());
  for (const fit::Iteration& iteration : status.history) print_line(iteration_row(iteration));
}

Table node_table(const ClusterStatus& cluster) {
  Table rows{{"node", "state", "role", "threads", "memory in use", "free disk", "jobs", ""}};
  const bool has_zones = std::ranges::any_of(
      cluster.nodes, [](const NodeStatus& node) { return !node.member.zone.empty(); });
  if (has_zones) rows.back().insert(rows.back().begin() + 1, "zone");
  for (const NodeStatus& node : cluster.nodes) {
    const NodeName& name = node.member.name;
    const char* keeper = std::ranges::count(cluster.keepers, name) > 0 ? "keeper" : "";
    rows.push_back({name, std::string(client::name_of(node.member.state)),
                    name == cluster.leader ? "leader" : keeper,
                    std::to_string(node.capacity.threads),
                    fmt::format("{} of {}", format_bytes(node.reserved_memory),
                                format_bytes(node.capacity.memory)),
                    format_bytes(node.capacity.free_disk),
                    fmt::format("{}", fmt::join(node.jobs, ",")), node.note});
    if (has_zones) rows.back().insert(rows.back().begin() + 1, node.member.zone);
  }
  return rows;
}

Table queue_table(const ClusterStatus& cluster) {
  Table rows{{"queue", "queued", "running", "held", "released"}};
  for (const QueueStatus& queue : cluster.queues) {
    rows.push_back({queue.name, std::to_string(queue.queued), std::to_string(queue.running),
                    std::to_string(queue.held), std::to_string(queue.released)});
  }
  return rows;
}

Table job_table(const ClusterStatus& cluster) {
  Table rows{{"job", "queue", "kind", "label", "nodes", "slowest", "state"}};
  for (const JobStatus& status : cluster.jobs) {
    const JobSummary& job = status.summary;
    rows.push_back({std::to_string(job.id), job.queue, std::string(client::name_of(job.kind)),
                    job.label, std::to_string(status.nodes.size()), status.standing.waiting_for,
                    describe(status)});
  }
  return rows;
}

std::string describe_lag(const ArchiveStatus& archive) {
  if (archive.jobs_behind == 0) return "up to date";
  return fmt::format("{:.0f} s behind, for {} of the jobs", std::ceil(archive.seconds_behind),
                     archive.jobs_behind);
}

void print_cluster(const ClusterStatus& cluster) {
  print_table(node_table(cluster));
  for (const Table& table : {queue_table(cluster), job_table(cluster)}) {
    if (table.size() == 1) continue;
    print_line("");
    print_table(table);
  }
  if (const auto& archive = cluster.archive) {
    print_line("");
    print_line(fmt::format("The archive {} is {}.", archive->location, describe_lag(*archive)));
  }
  for (const std::string& warning : cluster.warnings) print_line("warning: " + warning);
  if (cluster.forgotten.empty()) return;
  print_line(
      fmt::format("The records were set back, and the arrays of forgotten jobs are kept. To free "
                  "them: adhex remove {}",
                  fmt::join(cluster.forgotten, " ")));
}

void status(const StatusOptions& options) {
  if (options.serve) return serve_status(options, options.port);
  client::Client client = connect(options);
  if (options.id != 0) {
    const JobStatus job = client.status({options.id});
    return options.json ? print_json(client::to_json(job)) : print_job_status(job);
  }
  const ClusterStatus cluster = client.status();
  options.json ? print_json(client::to_json(cluster)) : print_cluster(cluster);
}

template <NodeAction action>
void change_node(const NodeChangeOptions& options) {
  client::Client client = connect(options);
  client.change(options.node, action);
  ClusterStatus cluster = client.status();
  std::erase_if(cluster.nodes, [&](const auto& node) { return node.member.name != options.node; });
  if (options.json) return print_json({{"nodes", client::to_json(cluster)["nodes"]}});
  print_table(node_table(cluster));
}

template <NodeAction action>
void add_node_change(CLI::App& app, const std::string& name, const std::string& summary) {
  auto [command, options] = add_command(cluster_commands(app), name, summary, change_node<action>);
  command.add_option("name", options.node, "The node")->required();
  add_client_options(command, options, brief_timeout);
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto [command, options] = add_command(app, "status", "Show a cluster, or one job", status);
  add_job_id(command, options.id);
  // For a browser or Prometheus. It is off because it opens a port, and never ends. No gain was
  // measured. See journal/bugs/operator-9.md.
  command.add_flag("--serve", options.serve, "Serve a status page and /metrics on loopback")
      ->excludes("id");
  command.add_option("--port", options.port, "The page's port; by default a free one")
      ->check(CLI::Range(0, 65535))
      ->needs("--serve");
  add_client_options(command, options, brief_timeout);
}

void add_membership_commands(CLI::App& app) {
  add_node_change<NodeAction::drain>(app, "drain", "Move a node's work and data to the others");
  add_node_change<NodeAction::resume>(app, "resume", "End a node's drain, or its machine's bar");
  add_node_change<NodeAction::forget>(app, "forget",
                                      "Say that a drained or lost node is gone for good");
}

}  // namespace adhex::app
