// How far a cluster may shrink. The pieces and the keepers' seats both follow this rule.
#pragma once

#include "protocol/view.hpp"

namespace adhex {

/// How many machines must stay for a node to hand its pieces and its seat over. That is two, unless
/// the cluster was made with one machine, and the operator has drained or forgotten all others.
std::size_t fewest_machines(const View& view, bool made_with_one_machine);

/// The machines that take copies. It stops counting at `most`.
std::size_t machines_staying(const View& view, std::size_t most);

}  // namespace adhex
