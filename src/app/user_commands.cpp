// adhex user add and revoke
#include "app/operator_commands.hpp"
#include "app/terminal.hpp"
#include "os/config.hpp"
#include "os/files.hpp"

namespace adhex::app {
namespace {

struct UserOptions : CommonOptions {
  std::string name;
  std::string out;
  bool is_operator = false;
};

void add(const UserOptions& options) {
  const os::ClusterConfig theirs =
      os::for_researcher(os::read_config(options.cluster_file()), options.name,
                         options.is_operator ? os::Role::cluster_operator : os::Role::researcher);
  const std::string file = options.out.empty() ? options.name + ".toml" : options.out;
  if (std::filesystem::exists(file)) bad_input("{} exists already", file);
  os::write_config(file, theirs);
  if (options.json) return print_json({{"user", options.name}, {"cluster", file}});
  print_line(fmt::format("Give {} to {} alone, to use with --cluster or ADHEX_CLUSTER", file,
                         options.name));
}

void revoke(const UserOptions& options) {
  const std::filesystem::path file = options.cluster_file();
  os::read_config(file);  // It says what is wrong with a file that can't be edited.
  os::edit_file(file, [&] {
    return os::format_config(os::without_researcher(os::read_config(file), options.name));
  });
  print_note(fmt::format("A node turns {} away once it has restarted with {}", options.name,
                         file.string()));
  if (options.json) print_json({{"revoked", options.name}});
}

UserOptions& name_a_user(const Command<UserOptions>& added) {
  added.command.add_option("name", added.options.name, "The user's name")->required();
  add_cluster_option(added.command, added.options);
  return added.options;
}

}  // namespace

void add_user_commands(CLI::App& app) {
  CLI::App& user = *app.add_subcommand("user", "Researchers' credentials")->require_subcommand(1);
  const auto adds = add_command(user, "add", "Write a researcher's own cluster file", add);
  adds.command.add_option("--out", name_a_user(adds).out, "The file; NAME.toml by default");
  // It is off because an operator can drain nodes and remove anyone's jobs. Turn it on for those
  // who run the cluster, so that each can be revoked alone. It has no figure and no journal entry.
  adds.command.add_flag("--operator", adds.options.is_operator,
                        "With all the rights of client.toml");
  name_a_user(add_command(user, "revoke",
                          "Withdraw a user's credentials; `operator` is client.toml's", revoke));
}

}  // namespace adhex::app
