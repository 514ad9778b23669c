// adhex node
#include "app/node_identity.hpp"
#include "app/operator_commands.hpp"
#include "app/wiring.hpp"
#include "model/equation.hpp"
#include "os/log.hpp"
#include "os/machine.hpp"
#include "os/tuning.hpp"

namespace adhex::app {
namespace {

struct NodeOptions : CommonOptions {
  std::optional<NodeName> name;
  std::string address;
  std::string data;
  std::optional<std::string> zone;
  std::optional<double> notice;
  int threads = 0;
  std::uint64_t memory = 0;
  int listener = -1;  ///< A descriptor, from the command that starts a local cluster.
  int lifeline = -1;  ///< Likewise, and only in a temporary cluster.
};

void start_node(const NodeOptions& options) {
  const bool temporary = options.lifeline >= 0;
  if (options.name) os::check_name("node", *options.name);
  if (options.zone) os::check_name("zone", *options.zone);
  os::tune_process_for_node();
  if (!model::arithmetic_is_sound()) {
    fail("this machine got a known computation wrong, so it can't be a node");
  }
  const os::ClusterConfig cluster = os::read_config(options.cluster_file());
  os::HostSettings settings{.name = options.name.value_or(""),
                            .address = options.address,
                            .data = options.data,
                            .threads = options.threads != 0 ? options.threads : os::usable_cores(),
                            .listener = Descriptor(options.listener)};
  identify_node(cluster, settings);
  os::start_logging(settings.name, temporary ? spdlog::level::err : spdlog::level::info);
  const std::uint64_t memory =
      options.memory != 0 ? options.memory : os::memory_for_jobs(settings.threads);
  const LastingNode own{
      memory, options.zone.value_or(""),
      std::chrono::ceil<Duration>(std::chrono::duration<double>(options.notice.value_or(0))),
      options.name.has_value()};
  try {
    if (!temporary) return run_node(cluster, std::move(settings), own);
    run_temporary_node(cluster, std::move(settings), memory, Descriptor(options.lifeline));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::resource_unavailable_try_again) throw;
    fail("cannot start a thread: {}. Raise `ulimit -u` or `ulimit -v`, or give fewer --threads",
         error.what());
  }
}

}  // namespace

void add_size_options(CLI::App& command, int& threads, std::uint64_t& memory) {
  command.add_option("--threads", threads, "Compute threads for each node")
      ->check(CLI::Range(1, client::most_threads));
  command.add_option("--memory", memory, "Memory that each node gives to jobs, such as 8GiB")
      ->transform(CLI::AsSizeValue(true).description("SIZE"));
}

void add_notice_option(CLI::App& command, std::optional<double>& seconds) {
  const auto take = [&seconds](double given) {
    constexpr double day = 86'400;
    if (!(given >= 0 && given <= day)) bad_input("--notice must be from 0 to {} seconds", day);
    seconds = given;
  };
  command
      .add_option_function<double>("--notice", take,
                                   "After SIGTERM, hand over and exit within this time")
      ->type_name("SECONDS");
}

void add_node_command(CLI::App& app) {
  auto [command, options] = add_command(app, "node", "Run one node of a cluster", start_node);
  add_cluster_option(command, options);
  command.add_option(
      "--name", options.name,
      "By default its folder's, or the one listed for this machine, or else a new one");
  command.add_option("--data", options.data, "Its own folder, on a local disk")->required();
  command.add_option(
      "--address", options.address,
      "HOST:PORT at which others reach it; by default the listed one, or this machine's");
  add_size_options(command, options.threads, options.memory);
  command.add_option("--zone", options.zone,
                     "The rack or other group of machines that it may be lost with");
  add_notice_option(command, options.notice);
  command.add_option("--listener", options.listener)->group("");
  command.add_option("--lifeline", options.lifeline)->group("");
}

}  // namespace adhex::app
