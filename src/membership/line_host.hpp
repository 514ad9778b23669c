// Names this node's line in all that it sends on Channel::cluster. Job ids, epochs and terms recur
// in other lines, so a notice or a review that crossed over could free the wrong pieces.
#pragma once

#include "control/messages.hpp"
#include "membership/forwarding_host.hpp"

namespace adhex::membership {

class LineHost final : public ForwardingHost {
 public:
  /// `line` is that of the leader that the node follows, and has no marks while there is none.
  LineHost(Host& host, std::function<const Line&()> line)
      : ForwardingHost(host), line_(std::move(line)) {}

  void send(const NodeName& to, Channel channel, Bytes message) override {
    if (channel == Channel::cluster && !line_().marks.empty()) {
      return control::send(host_, to, control::InLine{line_(), std::move(message)});
    }
    host_.send(to, channel, std::move(message));
  }

 private:
  std::function<const Line&()> line_;
};

}  // namespace adhex::membership
