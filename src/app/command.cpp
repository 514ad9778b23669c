#include "app/command.hpp"

#include "base/error.hpp"

namespace adhex::app {

std::filesystem::path CommonOptions::cluster_file() const {
  if (cluster.empty()) {
    bad_input(
        "no cluster was named: give --cluster FILE or set ADHEX_CLUSTER. "
        "`adhex cluster up --nodes 3 --dir D` starts one, and writes D/cluster.toml");
  }
  return cluster;
}

CLI::Option* add_cluster_option(CLI::App& command, CommonOptions& options) {
  return command.add_option("--cluster", options.cluster, "The cluster's file")
      ->type_name("FILE")
      ->envname("ADHEX_CLUSTER");
}

CLI::App& cluster_commands(CLI::App& app) {
  const auto found = app.get_subcommands([](CLI::App* c) { return c->get_name() == "cluster"; });
  if (!found.empty()) return *found.front();
  return *app.add_subcommand("cluster", "Start, stop and change clusters")->require_subcommand(1);
}

}  // namespace adhex::app
