// A Host that passes every call on to another, for those that change only a few.
#pragma once

#include "protocol/host.hpp"

namespace adhex::membership {

class ForwardingHost : public Host {
 public:
  explicit ForwardingHost(Host& host) : host_(host) {}

  const NodeName& name() const override { return host_.name(); }
  Duration now() const override { return host_.now(); }
  void after(Duration delay, Callback callback) override {
    host_.after(delay, std::move(callback));
  }
  std::uint64_t random() override { return host_.random(); }
  void send(const NodeName& to, Channel channel, Bytes message) override {
    host_.send(to, channel, std::move(message));
  }
  void listen(Channel channel, Listener listener) override {
    host_.listen(channel, std::move(listener));
  }
  void learn_address(const NodeName& node, const std::string& address) override {
    host_.learn_address(node, address);
  }
  void bind_name(const NodeName& node, const std::optional<Site>& site) override {
    host_.bind_name(node, site);
  }
  void keep_link(const NodeName& node, bool open) override { host_.keep_link(node, open); }
  std::optional<Duration> last_heard(const NodeName& node) const override {
    return host_.last_heard(node);
  }
  Absence absence(const NodeName& node) const override { return host_.absence(node); }
  void serve(Service service, Handler handler) override {
    host_.serve(service, std::move(handler));
  }
  void compute(Task task) override { host_.compute(std::move(task)); }
  int threads() const override { return host_.threads(); }
  std::optional<Usage> usage() override { return host_.usage(); }
  Disk& disk() override { return host_.disk(); }

 protected:
  Host& host_;
};

}  // namespace adhex::membership
