// What `status` says while the loss of one zone would cost more than time.
#pragma once

#include "membership/member_table.hpp"

namespace adhex::leader {

/// There are none in a cluster of one zone. Pieces that lack copies have a warning of their own.
std::vector<std::string> zone_warnings(const membership::MemberTable& members,
                                       const std::vector<NodeName>& keepers);

}  // namespace adhex::leader
