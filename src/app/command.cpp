#include "app/command.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace adhex::app {
namespace {

/// Drops the zeros before a number, which `units` may follow. Returns a complaint, or nothing.
std::string make_decimal(std::string& text, const std::string& units) {
  const std::string number = CLI::detail::trim_copy(text);
  const std::size_t first = number.starts_with('-') || number.starts_with('+') ? 1 : 0;
  const std::size_t end = std::min(number.find_first_not_of("0123456789", first), number.size());
  if (end == first || number.find_first_not_of(units, end) != std::string::npos) {
    return fmt::format("'{}' is no whole number in decimal digits{}", text,
                       units.empty() ? "" : ", with a unit such as GiB or none");
  }
  const std::size_t leading = std::min(number.find_first_not_of('0', first), end - 1);
  text = number.substr(0, first) + number.substr(leading);
  return {};
}

}  // namespace

void read_integers_as_decimal(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    if (option->get_expected_max() == 0 || type.find("INT") == std::string::npos) continue;
    const std::string units = type.find("SIZE") == std::string::npos ? "" : " bBiIkKmMgGtTpPeE";
    option->transform(
        CLI::Validator([units](std::string& text) { return make_decimal(text, units); }, ""));
  }
  for (CLI::App* command : app.get_subcommands([](CLI::App*) { return true; })) {
    read_integers_as_decimal(*command);
  }
}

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
