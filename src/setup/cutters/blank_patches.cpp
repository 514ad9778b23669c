#include "setup/cutters/blank_patches.hpp"

#include <algorithm>

namespace adhex::setup {
namespace {

/// With a fifth of the pixels dead, hardly any blank is as large, or holds such a square.
constexpr std::size_t least_patch = 24;
constexpr int side_of_square = 3;

bool holds_square(const std::vector<Index>& blank) {
  return std::ranges::any_of(blank, [&](const Index& corner) {
    return std::ranges::any_of(std::array{0, 1, 2}, [&](int normal) {
      Box square{corner, corner + Index{side_of_square, side_of_square, side_of_square}};
      square.hi[normal] = corner[normal] + 1;
      const auto is_inside = [&](const Index& cell) { return square.contains(cell); };
      return std::ranges::count_if(blank, is_inside) == side_of_square * side_of_square;
    });
  });
}

}  // namespace

bool BlankPatches::is_blank(const Index& cell) const {
  return grid_.box().contains(cell) &&
         map_.resampled()->centre_of_voxel_at(grid_.position(cell)).has_value() &&
         is_missing_time(map_.read(Box{cell, cell + Index{1, 1, 1}}).front());
}

bool BlankPatches::grows_to_patch(std::vector<Index>& blank) const {
  for (std::size_t i = 0; i < blank.size(); ++i) {
    if (blank.size() >= least_patch || known_.contains(grid_.box().index(blank[i]))) return true;
    for (int face = 0; face < 6; ++face) {
      Index next = blank[i];
      next[face / 2] += face % 2 == 0 ? -1 : 1;
      if (std::ranges::count(blank, next) == 0 && is_blank(next)) blank.push_back(next);
    }
  }
  return holds_square(blank);
}

bool BlankPatches::has(const Index& cell) {
  if (const auto found = known_.find(grid_.box().index(cell)); found != known_.end())
    return found->second;
  if (!is_blank(cell)) return false;
  std::vector blank{cell};
  const bool patch = grows_to_patch(blank);
  for (const Index& one : blank) known_[grid_.box().index(one)] = patch;
  return patch;
}

}  // namespace adhex::setup
