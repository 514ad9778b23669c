#include "sweep/guard.hpp"

#include <bit>

namespace adhex::sweep {

Guard::Guard(const model::Stepper& stepper, const Band& band, const BeatData& beat,
             const std::vector<const halo::Route*>& routes)
    : stepper_(stepper), band_(band), beat_(beat) {
  for (const halo::Route* route : routes) {
    routes_.add(route->runs());
    routes_.add(route->parts());
  }
  routes_.parity = routes_.actual_parity();
}

std::vector<model::Guarded> Guard::arrays() const {
  std::vector<model::Guarded> all = stepper_.guarded();
  all.insert(all.end(), {routes_, beat_.guarded_samples(), beat_.guarded_checkpoints()});
  if (pass_ == halo::Pass::tangent) {
    std::ranges::move(stepper_.guarded_in_tangent(), std::back_inserter(all));
    all.push_back(beat_.guarded_tangents());
  } else if (pass_ == halo::Pass::reverse) {
    std::ranges::move(stepper_.guarded_in_reverse(), std::back_inserter(all));
    all.insert(all.end(), {beat_.guarded_seeds(), beat_.guarded_gradient(), beat_.guarded_leak()});
  }
  return all;
}

/// A flipped index spoils other arrays too, so the array that is off by one bit is the cause.
std::optional<std::string_view> Guard::throw_if_flipped() const {
  std::optional<std::string_view> spoilt;
  for (const model::Guarded& array : arrays()) {
    const int bits = std::popcount(array.difference());
    if (bits == 1) model::throw_corrupted(array.name);
    if (bits > 1 && !spoilt) spoilt = array.name;
  }
  band_.check();
  return spoilt;
}

void Guard::check() const {
  if (const auto spoilt = throw_if_flipped()) model::throw_corrupted(*spoilt, false);
}

}  // namespace adhex::sweep
