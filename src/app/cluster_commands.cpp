// adhex cluster up, down, restart-node, add-node and init
#include <algorithm>

#include "app/operator_commands.hpp"
#include "app/terminal.hpp"
#include "client/archive_folder.hpp"
#include "client/lasting_cluster.hpp"
#include "etcd/folder.hpp"
#include "os/mount_note.hpp"

namespace adhex::app {
namespace {

constexpr int default_nodes = 3;

struct ClusterOptions : CommonOptions {
  std::string folder;
  int nodes = 0;
  int threads = 0;
  std::uint64_t memory = 0;
  int zones = 0;
  std::optional<double> notice;
  std::optional<std::string> archive;
  std::optional<std::string> dns;
  NodeName node;
  std::vector<std::string> hosts;
};

std::vector<NodeName> names_in(const os::ClusterConfig& cluster) {
  std::vector<NodeName> names;
  for (const os::ListedNode& node : cluster.nodes) names.push_back(node.name);
  return names;
}

Json summary(const std::filesystem::path& file, const os::ClusterConfig& cluster) {
  return {{"cluster", file.string()},
          {"nodes", names_in(cluster)},
          {"keepers", cluster.keepers},
          {"rehearsal", cluster.rehearsal},
          {"single_machine", cluster.single_machine}};
}

void note_risks(const os::ClusterConfig& cluster) {
  if (cluster.rehearsal) {
    print_note(
        "This is a rehearsal: each node counts as a machine, but all share this one's fate.");
  }
  if (cluster.single_machine)
    print_note("With one machine, nothing counts as saved until another joins.");
}

bool has_cluster(const ClusterOptions& options) {
  return std::filesystem::exists(client::ClusterFolder{options.folder}.config());
}

/// Empty if none is given.
std::string open_given_archive(const ClusterOptions& options) {
  if (!options.archive) return "";
  std::string location = client::open_cluster_archive(*options.archive, {});
  if (!has_cluster(options) && client::has_cluster_records(location, {})) {
    print_note(
        "The archive has another cluster's jobs. This one takes none until you have run `adhex "
        "records restore --archive` on one of its keepers.");
  }
  return location;
}

void add_archive_option(const Command<ClusterOptions>& added) {
  added.command
      .add_option("--archive", added.options.archive,
                  "A shared folder, or s3://bucket/prefix, in which the jobs outlive all machines")
      ->type_name("DIR");
}

void up(const ClusterOptions& options) {
  const std::string archive = open_given_archive(options);
  const bool is_new = !has_cluster(options);
  client::LastingCluster::create(options.folder,
                                 options.nodes != 0 ? options.nodes : default_nodes);
  client::LastingCluster cluster(options.folder);
  const std::vector<NodeName> names = names_in(cluster.config());
  if (options.nodes != 0 && std::cmp_not_equal(options.nodes, names.size())) {
    bad_input("{} holds a cluster of {} nodes: leave out --nodes, or use `adhex cluster add-node`",
              options.folder, names.size());
  }
  if (!archive.empty()) cluster.set_archive(archive);
  if (options.zones != 0) cluster.set_zones(options.zones);
  if (options.notice) cluster.set_notice(*options.notice);
  cluster.resize(options.threads, options.memory);
  if (is_new) etcd::Folder(cluster.folder().data(names.front())).note_first_start();
  for (const NodeName& name : names) cluster.start(name);
  cluster.wait_for_all();
  note_risks(cluster.config());
  if (options.json) return print_json(summary(cluster.folder().config(), cluster.config()));
  print_note(fmt::format("The cluster is up. Nodes: {}. To use it:", names.size()));
  print_line("export ADHEX_CLUSTER=" + shell_word(cluster.folder().config()));
}

void down(const ClusterOptions& options) {
  client::LastingCluster cluster(options.folder);
  const int stopped = cluster.stop(names_in(cluster.config()));
  if (options.json) return print_json({{"stopped", stopped}});
  print_line(fmt::format("Nodes stopped: {}. Their data stays in {}", stopped, options.folder));
}

void start_one(client::LastingCluster& cluster, const NodeName& name, bool json) {
  cluster.start(name);
  cluster.wait_for(name);
  json ? print_json({{"started", name}}) : print_line("Started " + name);
}

void restart_node(const ClusterOptions& options) {
  client::LastingCluster cluster(options.folder);
  cluster.stop({options.node});
  start_one(cluster, options.node, options.json);
}

void add_node(const ClusterOptions& options) {
  client::LastingCluster cluster(options.folder);
  start_one(cluster, cluster.add_node(), options.json);
}

/// A node is named after its host, and also after its port if that is not the default.
os::ListedNode node_on(const std::string& host) {
  const os::Address address = os::Address::parse(host);
  NodeName name = address.host.find(':') == std::string::npos ? address.host : "ip-" + address.host;
  std::replace(name.begin(), name.end(), ':', '-');
  if (address.port != os::default_port) name += fmt::format("-{}", address.port);
  return {name, address.text()};
}

void init(const ClusterOptions& options) {
  const std::filesystem::path file = client::ClusterFolder{options.folder}.config();
  const std::filesystem::path for_clients = file.parent_path() / "client.toml";
  for (const std::filesystem::path& made : {file, for_clients}) {
    if (!std::filesystem::exists(made)) continue;
    bad_input("{} exists, and replacing it would lock you out of its cluster", made.string());
  }
  std::vector<os::ListedNode> nodes(options.hosts.size());
  std::transform(options.hosts.begin(), options.hosts.end(), nodes.begin(), node_on);
  os::ClusterConfig cluster = os::make_cluster(std::move(nodes), false);
  if (options.dns) cluster.dns = os::Address::parse(*options.dns).text();
  if (options.archive) os::give_archive(cluster, open_given_archive(options));
  os::write_config(file, cluster);
  os::write_config(for_clients, os::for_operator(cluster));
  note_risks(cluster);
  Json made = summary(file, cluster);
  made["client"] = for_clients.string();
  if (options.json) return print_json(made);
  print_note(fmt::format("Your own commands need only {}, which lacks the authorities' keys.",
                         for_clients.string()));
  print_note(
      fmt::format("Copy {} to each machine, keep it private, and run there:", file.string()));
  for (const os::ListedNode& node : cluster.nodes) {
    print_line(fmt::format("adhex node --cluster cluster.toml --name {} --data DIR", node.name));
  }
}

Command<ClusterOptions> add_folder_command(CLI::App& app, const std::string& name,
                                           const std::string& summary,
                                           void (*run)(const ClusterOptions&)) {
  const Command<ClusterOptions> added = add_command(cluster_commands(app), name, summary, run);
  added.command.add_option("--dir", added.options.folder, "The cluster's folder")->required();
  return added;
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  auto starts = add_folder_command(app, "up", "Start a lasting cluster on this machine", up);
  starts.command.add_option("--nodes", starts.options.nodes, "Node processes; 3 by default")
      ->check(at_least(1));
  add_size_options(starts.command, starts.options.threads, starts.options.memory);
  starts.command.add_option("--zones", starts.options.zones, "Deal the nodes into so many zones")
      ->check(at_least(1));
  add_notice_option(starts.command, starts.options.notice);
  add_archive_option(starts);

  add_folder_command(app, "down", "Stop a local cluster, and keep its data", down);
  auto restarts =
      add_folder_command(app, "restart-node", "Start a local cluster's node again", restart_node);
  restarts.command.add_option("name", restarts.options.node, "The node's name")->required();
  add_folder_command(app, "add-node", "Add a node to a local cluster", add_node);

  auto inits = add_folder_command(app, "init", "Write the cluster file for real machines", init);
  inits.command
      .add_option("--hosts", inits.options.hosts, "HOST or HOST:PORT, with commas between")
      ->required()
      ->allow_extra_args(false)  // Or else it strips the brackets of [::1],[::2].
      ->delimiter(',');
  inits.command.add_option(
      "--dns", inits.options.dns,
      "NAME or NAME:PORT that leads to some nodes, even once the first have left");
  add_archive_option(inits);
}

}  // namespace adhex::app
