// Threads for blocking work, whose results come back on the event thread.
#pragma once

#include <asio/post.hpp>

#include <exception>
#include <string>
#include <type_traits>
#include <utility>

#include "os/real_host.hpp"
#include "os/thread_pool.hpp"

namespace adhex::etcd {

class Background {
 public:
  /// With one thread, work runs in order.
  Background(os::RealHost& host, std::size_t threads) : host_(host), pool_(threads) {}

  /// `done` gets what `work` returns, or nothing and the message of what it throws.
  template <class Work, class Done>
  void run(Work work, Done done) {
    asio::post(pool_,
               [this, work = std::move(work), done = lifetime_.bind(std::move(done))]() mutable {
                 std::optional<std::invoke_result_t<Work>> result;
                 std::string failure;
                 try {
                   result.emplace(work());
                 } catch (const std::exception& error) {
                   failure = error.what();
                 }
                 host_.post([done = std::move(done), result = std::move(result),
                             failure]() mutable { done(std::move(result), failure); });
               });
  }

 private:
  os::RealHost& host_;
  Lifetime lifetime_;
  os::ThreadPool pool_;  ///< Last, so that its threads end first.
};

}  // namespace adhex::etcd
