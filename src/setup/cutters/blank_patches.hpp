// Where an image has no time, a few pixels are dead, or else no front came. Only the size of the
// blank tells them apart: the guess may not, or a continued fit would have another loss.
#pragma once

#include <map>
#include <vector>

#include "formats/inputs/field.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

class BlankPatches {
 public:
  /// `map` is resampled. Both must outlive it.
  BlankPatches(const Field& map, const Grid& grid) : map_(map), grid_(grid) {}

  /// Whether it is in a blank that is too large for dead pixels. No answer depends on earlier ones.
  bool has(const Index& cell);

 private:
  bool is_blank(const Index& cell) const;
  /// Adds those that are joined to the first, until they are known to be a patch.
  bool grows_to_patch(std::vector<Index>& blank) const;

  const Field& map_;
  const Grid& grid_;
  std::map<std::uint64_t, bool> known_;
};

}  // namespace adhex::setup
