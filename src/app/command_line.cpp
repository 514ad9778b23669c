#include "app/command_line.hpp"

#include <algorithm>
#include <csignal>
#include <exception>
#include <string_view>

#include "app/commands.hpp"
#include "app/terminal.hpp"
#include "app/waiting.hpp"
#include "base/error.hpp"
#include "os/log.hpp"
#include "os/plugins.hpp"
#include "os/process.hpp"
#include "os/tuning.hpp"
#include "protocol/release.hpp"

namespace adhex::app {
namespace {

int report_failure(FailureKind kind, std::string_view message, bool json) {
  // As a shell reports SIGTERM. A batch script then knows that the same command would go on.
  constexpr int told_to_end = 128 + SIGTERM;
  const int code =
      kind == FailureKind::other && has_notice() ? told_to_end : static_cast<int>(kind);
  print_note(fmt::format("adhex: {}", message));
  if (json) print_json({{"error", message}, {"exit_code", code}});
  return code;
}

bool builds_model(std::span<char*> arguments) {
  if (arguments.size() < 3 || arguments[1] != std::string_view("models")) return false;
  const std::string_view action = arguments[2];
  return action == "build" || action == "import";
}

/// A mistyped word is the cause of whatever is missing as a result.
std::string complaint(const CLI::App& app, const CLI::ParseError& error) {
  const std::vector<std::string> strays = app.remaining(true);
  return strays.empty() ? error.what() : fmt::format("'{}' is not expected here", strays.front());
}

int parse_and_run(std::span<char*> arguments) {
  os::start_logging("client", spdlog::level::err);
  const bool json = std::ranges::count(arguments, std::string_view("--json")) > 0;
  CLI::App app("Exact gradients of grid simulations, across many machines", "adhex");
  app.set_version_flag("--version", fmt::format("adhex {}", release_number()));
  app.require_subcommand(1);
  add_commands(app);
  read_integers_as_decimal(app);
  try {
    // A plug-in that no longer loads must not stand in the way of building it again.
    if (!builds_model(arguments)) os::load_plugins();
    app.parse(static_cast<int>(arguments.size()), arguments.data());
    return 0;
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::ParseError& error) {
    return report_failure(FailureKind::bad_input, complaint(app, error) + " (see --help)", json);
  } catch (const Reported& failure) {
    return report_failure(failure.kind(), failure.what(), false);
  } catch (const Failure& failure) {
    return report_failure(failure.kind(), failure.what(), json);
  } catch (const std::exception& error) {
    return report_failure(FailureKind::other, error.what(), json);
  }
}

}  // namespace

int run_command_line(std::span<char*> arguments) {
  os::fill_standard_descriptors();
  os::limit_thread_stacks();
  // A write that fails must not end the work.
  for (const int number : {SIGPIPE, SIGXFSZ}) std::signal(number, SIG_IGN);
  const int code = parse_and_run(arguments);
  if (code != 0 || !output_has_failed()) return code;
  return report_failure(FailureKind::other, "stdout did not take all of the output", false);
}

}  // namespace adhex::app
