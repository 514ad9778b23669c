#include "os/log.hpp"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/fork.hpp"

namespace adhex::os {
namespace {

/// The message in quotes and escaped, so that a user's text in it can't pass for another line.
class QuotedMessage final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& out) override {
    fmt::format_to(std::back_inserter(out), "{:?}", message.payload);
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<QuotedMessage>();
  }
};

class StderrSink final : public spdlog::sinks::stderr_sink_mt {
 public:
  void log(const spdlog::details::log_msg& message) override {
    const NoFork no_fork;
    spdlog::sinks::stderr_sink_mt::log(message);
  }
};

}  // namespace

void start_logging(const std::string& node, spdlog::level::level_enum level) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<QuotedMessage>('q').set_pattern(
      "time=%Y-%m-%dT%H:%M:%S.%eZ level=%l node=%n message=%q");
  auto logger = std::make_shared<spdlog::logger>(node, std::make_shared<StderrSink>());
  logger->set_formatter(std::move(formatter));
  const char* asked = ::secure_getenv("ADHEX_LOG");
  logger->set_level(asked != nullptr ? spdlog::level::from_str(asked) : level);
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace adhex::os
