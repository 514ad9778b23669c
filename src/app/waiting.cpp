#include "app/waiting.hpp"

#include <atomic>
#include <csignal>

#include "app/terminal.hpp"

namespace adhex::app {
namespace {

std::atomic<bool>& interrupt_flag() {
  static std::atomic<bool> flag = false;
  return flag;
}

std::atomic<int>& first_signal() {
  static std::atomic<int> number = 0;
  return number;
}

enum class Notice : std::uint8_t { unexpected, expected, given };

std::atomic<Notice>& batch_notice() {
  static std::atomic<Notice> notice = Notice::unexpected;
  return notice;
}

/// `timeout` and the like send one signal twice, so only a later one counts as a second. A hangup
/// never does, since nobody is there to mean it.
void on_interrupt(int number) {
  constexpr auto moment = std::chrono::milliseconds(500);
  static std::atomic<client::Clock::time_point> first{};
  const auto now = client::Clock::now();
  const bool is_notice = number == SIGTERM && batch_notice() != Notice::unexpected;
  if (is_notice) batch_notice() = Notice::given;
  if (client::Clock::time_point none; first.compare_exchange_strong(none, now)) {
    first_signal() = number;
    interrupt_flag() = true;
  } else if (number != SIGHUP && !is_notice && now - first.load() > moment) {
    std::signal(number, SIG_DFL);
    std::raise(number);
  }
}

void explain_delay(const std::string& reason) { print_note("waiting: " + reason); }

}  // namespace

void catch_interrupts() {
  struct sigaction action {};
  action.sa_handler = on_interrupt;
  action.sa_flags = SA_RESTART;
  for (const int number : {SIGINT, SIGTERM}) sigaction(number, &action, nullptr);
  // Under nohup it stays ignored.
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) sigaction(SIGHUP, &action, nullptr);
}

client::Patience terminal_patience() {
  catch_interrupts();
  return {.interrupted = [] { return interrupt_flag().load(); },
          .on_delay = client::now_and_then(explain_delay)};
}

void resume_after_interrupt() { interrupt_flag() = false; }

bool is_told_to_end() { return first_signal() == SIGTERM || first_signal() == SIGHUP; }

void take_sigterm_as_notice() { batch_notice() = Notice::expected; }

bool has_notice() { return batch_notice() == Notice::given; }

void add_client_options(CLI::App& command, ClientOptions& options, double default_timeout) {
  constexpr double year = 365 * 24 * 3600;
  add_cluster_option(command, options);
  options.timeout = default_timeout;
  command.add_option("--timeout", options.timeout, "Seconds to bear with an outage; 0 is for ever")
      ->check(CLI::Range(0.0, year).description(""))
      ->capture_default_str();
}

CLI::Option* add_job_id(CLI::App& command, JobId& id) {
  return command.add_option("id", id, "The job's id")->check(at_least(1));
}

client::Client connect(const ClientOptions& options) {
  client::Patience patience = terminal_patience();
  if (options.timeout > 0) {
    const std::chrono::duration<double> timeout(options.timeout);
    patience.timeout = std::chrono::duration_cast<Duration>(timeout);
  }
  return {os::read_config(options.cluster_file()), std::move(patience)};
}

}  // namespace adhex::app
