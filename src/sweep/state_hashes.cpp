#include "sweep/state_hashes.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace adhex::sweep {

StateHashes::StateHashes(const Packed& packed)
    : rounds_(packed.rounds.to_vector<int>()), hashes_(packed.hashes.to_vector<std::uint64_t>()) {
  if (rounds_.size() != hashes_.size() || !std::ranges::is_sorted(rounds_))
    bad_input("its states' hashes are malformed");
}

void StateHashes::note(int round, std::uint64_t hash) {
  const auto place = std::ranges::lower_bound(rounds_, round);
  const auto its_hash = hashes_.begin() + (place - rounds_.begin());
  if (place != rounds_.end() && *place == round) {
    *its_hash = hash;
  } else {
    hashes_.insert(its_hash, hash);
    rounds_.insert(place, round);
  }
}

std::optional<std::uint64_t> StateHashes::find(int round) const {
  const auto place = std::ranges::lower_bound(rounds_, round);
  if (place == rounds_.end() || *place != round) return std::nullopt;
  return hashes_[place - rounds_.begin()];
}

}  // namespace adhex::sweep
