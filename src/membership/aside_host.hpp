// Keeps a node out of the cluster while its name is another machine's. Its answers would pass for
// that machine's: it would seem to be up, and to have lost its pieces.
#pragma once

#include "membership/forwarding_host.hpp"

namespace adhex::membership {

class AsideHost final : public ForwardingHost {
 public:
  AsideHost(Host& host, std::function<bool()> stands_aside)
      : ForwardingHost(host), stands_aside_(std::move(stands_aside)) {}

  void listen(Channel channel, Listener listener) override {
    if (!listener) return host_.listen(channel, {});
    host_.listen(channel, [stands_aside = stands_aside_, listener = std::move(listener)](
                              const NodeName& from, const Bytes& message) {
      if (!stands_aside()) listener(from, message);
    });
  }

 private:
  std::function<bool()> stands_aside_;
};

}  // namespace adhex::membership
