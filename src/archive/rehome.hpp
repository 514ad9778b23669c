// A piece's name has its job's id, its epoch and the node that computed it. A state that comes from
// another cluster gets new names for its pieces, as if this cluster had computed them.
#pragma once

#include <map>

#include "archive/entry.hpp"

namespace adhex::archive {

class Rehoming {
 public:
  /// `state` is a Progress or an Outcome. `nodes` is not empty, and `nonce` is random.
  Rehoming(State state, JobId job, std::vector<NodeName> nodes, std::uint64_t nonce,
           Epoch used = 0);

  const State& state() const { return state_; }
  /// The new name of one of the old state's items.
  ItemId renamed(ItemId item) const;
  /// The new names have the epochs above `used`, up to this one.
  Epoch last_epoch() const;

 private:
  void rehome(Manifest& manifest) const;

  State state_;
  JobId job_;
  std::vector<NodeName> nodes_;
  std::uint64_t nonce_;
  Epoch used_;
  std::map<Epoch, Epoch> epochs_;  ///< The new one for each old one.
};

}  // namespace adhex::archive
