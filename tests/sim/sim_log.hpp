// While it lives, each line of the log starts with the simulated time and the node that wrote it.
#pragma once

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "sim/sim_clock.hpp"

namespace adhex::sim {

class SimLog {
 public:
  SimLog(const Clock& clock, bool shown) : previous_(spdlog::default_logger()) {
    const auto logger = std::make_shared<spdlog::logger>("sim", std::make_shared<Sink>(clock));
    logger->set_level(shown ? previous_->level() : spdlog::level::off);
    spdlog::set_default_logger(logger);
  }
  ~SimLog() { spdlog::set_default_logger(previous_); }
  SimLog(const SimLog&) = delete;
  SimLog& operator=(const SimLog&) = delete;

 private:
  class Sink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
   public:
    explicit Sink(const Clock& clock) : clock_(clock) {}

   private:
    void sink_it_(const spdlog::details::log_msg& line) override {
      fmt::print(stderr, "{:9.4f} {:5} {}\n", seconds(clock_.now()), clock_.actor, line.payload);
    }
    void flush_() override {}

    const Clock& clock_;
  };

  std::shared_ptr<spdlog::logger> previous_;
};

}  // namespace adhex::sim
