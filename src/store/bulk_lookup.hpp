// Questions about many pieces at once. Each member is asked once, about all that it should hold.
#pragma once

#include "store/finder.hpp"

namespace adhex::store {

/// Finds which of `owner`'s inputs lack sound copies on enough machines, among those that a write
/// could have reached. `ring` follows the latest view.
void find_missing_inputs(Peers& peers, const Ring& ring, const std::string& owner,
                         const std::vector<Hash>& contents,
                         std::function<void(std::vector<Hash>)> done);

/// Finds whether any of the pieces is lost. Only those that no holder lists are searched for.
void find_lost_pieces(Peers& peers, const Ring& ring, Finder& finder,
                      const std::vector<PieceId>& pieces, std::function<void(bool any)> done);

}  // namespace adhex::store
