// asio's pool, with threads of its own: asio's constructor never returns if one can't be started.
#pragma once

#include <asio/thread_pool.hpp>

#include <thread>
#include <vector>

namespace adhex::os {

class ThreadPool : public asio::thread_pool {
 public:
  explicit ThreadPool(std::size_t threads) : asio::thread_pool(0) {
    for (std::size_t i = 0; i < threads; ++i) {
      threads_.emplace_back([this](const std::stop_token& token) {
        const std::stop_callback on_stop(token, [this] { stop(); });
        attach();
      });
    }
  }

  /// Waits for the running work. The rest never runs.
  void end() { threads_.clear(); }
  void join() = delete;
  void wait() = delete;

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace adhex::os
