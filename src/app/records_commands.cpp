// adhex records backup, restore and accept-loss
#include "app/operator_commands.hpp"
#include "app/terminal.hpp"
#include "etcd/orders.hpp"

namespace adhex::app {
namespace {

struct RecordsOptions : CommonOptions {
  std::string data;
  std::string file;
};

void back_up(const RecordsOptions& options) {
  if (std::filesystem::exists(options.file)) bad_input("{} exists already", options.file);
  const std::size_t count =
      etcd::back_up(os::read_config(options.cluster_file()), options.data, options.file);
  if (options.json) return print_json({{"records", count}, {"file", options.file}});
  print_line(fmt::format("Wrote {} records to {}", count, options.file));
}

void report_order(const RecordsOptions& options) {
  if (options.json) return print_json({{"accepted", true}});
  print_line("The node is restarting the records; `adhex status` shows when they are served");
}

void restore(const RecordsOptions& options) {
  etcd::restore(options.data, options.file);
  report_order(options);
}

void accept_loss(const RecordsOptions& options) {
  etcd::accept_loss(options.data);
  report_order(options);
}

Command<RecordsOptions> on_a_node(const Command<RecordsOptions>& added) {
  added.command.add_option("--data", added.options.data, "The data folder of a running node")
      ->required();
  add_cluster_option(added.command, added.options);
  return added;
}

void with_file(const Command<RecordsOptions>& added) {
  added.command.add_option("file", added.options.file, "The backup")->required();
}

}  // namespace

void add_records_commands(CLI::App& app) {
  CLI::App& records = *app.add_subcommand("records", "The cluster's queues and list of results");
  records.require_subcommand(1);
  with_file(on_a_node(add_command(records, "backup", "Copy the records to a file", back_up)));
  with_file(on_a_node(add_command(records, "restore", "Replace the records by a backup", restore)));
  on_a_node(add_command(records, "accept-loss",
                        "Go on from this node's copy, which may lack the latest changes",
                        accept_loss));
}

}  // namespace adhex::app
