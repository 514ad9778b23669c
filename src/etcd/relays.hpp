// Every node keeps up with the roster. In a cluster of many, most ask a relay for it (see
// protocol/crowd.hpp), so that a keeper answers a few dozen nodes and not a thousand. A relay may
// be dead, or cut off from the keepers. So while no relay has good news, the keepers are asked as
// well, but seldom.
#pragma once

#include <optional>
#include <set>

#include "etcd/roster.hpp"

namespace adhex::etcd {

class Relays {
 public:
  Relays(Host& host, const std::vector<NodeName>& listed);

  /// Adds the relays that are due to `asked`. Returns false if the keepers are to be asked.
  bool stand_in(const Reports& reports, std::set<NodeName>& asked);
  /// What the relays say of the records. It is empty if all is well, and absent if none answers.
  std::optional<std::string> warning(const Reports& reports) const;

 private:
  void put_off_keepers();

  Host& host_;
  std::size_t nodes_;
  std::vector<NodeName> relays_;
  Duration asked_at_{};
  Duration well_at_ = host_.now();  ///< When the usual relay last had good news.
  Duration keepers_due_{};
};

}  // namespace adhex::etcd
