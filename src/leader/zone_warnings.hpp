// What `status` says while the loss of one zone would cost more than time: the others could
// not vote, or could not save.
#pragma once

#include "protocol/records.hpp"

namespace adhex::leader {

/// There are none in a cluster of one zone. Pieces that lack copies have a warning of their own.
std::vector<std::string> zone_warnings(std::vector<Member> members, const RecordsHealth& records);

}  // namespace adhex::leader
