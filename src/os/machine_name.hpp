// The name of this machine among its cluster's. A host's addresses and name may change while a node
// runs, so a node that starts later takes the name that the running ones have.
//
// Each node shows the name as an abstract Unix socket. Those belong to the host's network
// namespace, whoever the user is, and go with their process. Any account can bind one, so only
// those count that are signed with the cluster's secret.
#pragma once

#include <string>

#include "base/descriptor.hpp"

namespace adhex::os {

class MachineName {
 public:
  /// `proposed` is taken if no other node of the cluster runs on this host.
  MachineName(const std::string& secret, const std::string& proposed);

  const std::string& text() const { return text_; }

 private:
  std::string text_;
  Descriptor shown_;
};

}  // namespace adhex::os
