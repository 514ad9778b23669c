#include "fit/front.hpp"

#include <algorithm>

namespace adhex::fit {
namespace {

/// The least share of its reach that a front keeps in one step. A new scar may cut a few points
/// off. A front that still travels is only slower, and the recording may well need that.
double least_kept(Front::State state) {
  if (state == Front::State::optional) return 0;
  return state == Front::State::travelling ? 0.25 : 0.8;
}

}  // namespace

bool loses_a_front(std::span<const Front> before, std::span<const Front> now) {
  for (std::size_t beat = 0; beat < std::min(before.size(), now.size()); ++beat) {
    if (now[beat].reach < least_kept(now[beat].state) * before[beat].reach) return true;
  }
  return false;
}

}  // namespace adhex::fit
