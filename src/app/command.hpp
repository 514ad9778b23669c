// What all commands share. A command is a struct of options and a function that takes them:
//
//   auto [command, options] = add_command(app, "cancel", "Drop a job", cancel);
//   command.add_option("id", options.id)->required();
//   add_cluster_option(command, options);
//
// The function reports a failure by throwing a Failure, whose kind is the exit code.
#pragma once

#include <CLI/CLI.hpp>

#include <filesystem>
#include <memory>
#include <string>

namespace adhex::app {

/// The base of every command's options.
struct CommonOptions {
  bool json = false;
  std::string cluster;

  /// The file that --cluster or ADHEX_CLUSTER names. Throws if neither does.
  std::filesystem::path cluster_file() const;
};

template <class Options>
struct Command {
  CLI::App& command;
  Options& options;
};

template <class Options>
Command<Options> add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                             void (*run)(const Options&)) {
  auto options = std::make_shared<Options>();
  CLI::App* command = parent.add_subcommand(name, summary);
  // For scripts. It is off because people read the output. No gain was measured, and it has no
  // journal entry.
  command->add_flag("--json", options->json, "Print JSON");
  command->callback([command, options, run] {
    if (command->get_subcommands().empty()) run(*options);
  });
  return {*command, *options};
}

/// For a count or an id. CLI11's own check quotes the largest double, in 309 digits.
inline CLI::Validator at_least(std::int64_t least) {
  const auto check = [least](const std::string& text) {
    std::int64_t number = 0;
    if (CLI::detail::lexical_cast(text, number) && number >= least) return std::string();
    return "'" + text + "' is no whole number of at least " + std::to_string(least);
  };
  return {check, ""};
}

/// For all options of `app` and of its commands. CLI11 would read 010 as 8, and 0x0a as 10.
void read_integers_as_decimal(CLI::App& app);

CLI::Option* add_cluster_option(CLI::App& command, CommonOptions& options);

/// The parent of `cluster up` and its kin.
CLI::App& cluster_commands(CLI::App& app);

}  // namespace adhex::app
