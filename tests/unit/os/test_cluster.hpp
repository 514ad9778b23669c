// Real hosts on loopback, each on a thread of its own.
#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "os/real_host.hpp"
#include "os/socket.hpp"

namespace adhex::os {

/// Only a hang takes this long.
inline constexpr std::chrono::seconds hang(60);

/// Carries values from an event thread to the test.
template <class T>
class Inbox {
 public:
  void put(T value) {
    const std::lock_guard lock(mutex_);
    values_.push_back(std::move(value));
    changed_.notify_all();
  }

  T take() {
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, hang, [&] { return !values_.empty(); })) fail("nothing came");
    T value = std::move(values_.front());
    values_.pop_front();
    return value;
  }

  bool empty() {
    const std::lock_guard lock(mutex_);
    return values_.empty();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<T> values_;
};

class TestNode {
 public:
  struct Received {
    NodeName from;
    Bytes bytes;
  };

  /// It passes on what comes on three channels, and echoes Service::pieces.
  TestNode(const ClusterConfig& cluster, const NodeName& name, std::uint16_t port = 0,
           UserLimits limits = {})
      : listener_(listen_on({"127.0.0.1", port})),
        address_{"127.0.0.1", port_of(listener_)},
        host_(cluster, {.name = name,
                        .address = address_.text(),
                        .data = folder_.path(),
                        .listener = std::move(listener_),
                        .limits = limits}) {
    for (const Channel channel : {Channel::cluster, Channel::store, Channel::records}) {
      host_.listen(channel, [this](const NodeName& from, const Bytes& bytes) {
        inbox_.put({from, bytes});
      });
    }
    host_.serve(Service::pieces, [](const User&, const Bytes& request, const Host::Reply& reply) {
      reply(request);
    });
    thread_ = std::thread([this] { host_.run(); });
  }

  ~TestNode() {
    host_.stop();
    thread_.join();
  }

  /// Runs `action` on the event thread, and waits for it.
  template <class Action>
  auto on_host(Action action) {
    auto task = std::make_shared<std::packaged_task<decltype(action(host_))()>>(
        [&] { return action(host_); });
    auto result = task->get_future();
    host_.post([task] { (*task)(); });
    return result.get();
  }

  void learn(const NodeName& name, const TestNode& other) {
    on_host([&](Host& host) { host.learn_address(name, other.address()); });
  }

  void send(const NodeName& to, std::string_view text) {
    on_host([&](Host& host) { host.send(to, Channel::cluster, Bytes::copy(text)); });
  }

  std::string address() const { return address_.text(); }
  std::uint16_t port() const { return address_.port; }
  const std::filesystem::path& folder() const { return folder_.path(); }
  Inbox<Received>& inbox() { return inbox_; }

 private:
  TemporaryFolder folder_;
  Descriptor listener_;
  Address address_;
  Inbox<Received> inbox_;
  RealHost host_;
  std::thread thread_;
};

/// The tests' nodes are not listed in it, and nothing dials the one that is.
inline ClusterConfig test_cluster() {
  ClusterConfig cluster = make_cluster({{"unused", "127.0.0.1:7460"}}, true);
  cluster.silence = hang;
  return cluster;
}

/// The message of the Failure that `action` throws, or "" if it throws none.
template <class Action>
std::string failure_of(Action action) {
  try {
    action();
  } catch (const Failure& failure) {
    return failure.what();
  }
  return "";
}

}  // namespace adhex::os
