// The cells of one block that each stimulus covers, and the forcing that a slice gets from them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "model/kernel/rows.hpp"
#include "model/kernel/slice.hpp"
#include "model/problem.hpp"

namespace adhex::model {

class Stimuli {
 public:
  Stimuli(const Problem& problem, const Rows& rows) : problem_(problem), rows_(rows) {}

  /// Takes the region of each beat's stimuli from `padded`.
  void set_regions(const Fields& padded);
  void start(int beat);

  /// Sets the slice's forcing if a stimulus is on there. It lasts until this thread's next call.
  void force(Slice& slice, int step) const;

 private:
  /// Local cells from (x, y, z.begin) to (x, y, z.end).
  struct Stretch {
    int x;
    int y;
    Range z;
  };
  /// Sorted by (x, y).
  using Cover = std::vector<Stretch>;

  Cover cover(const Box& box, const auto& covers) const;

  const Problem& problem_;
  const Rows& rows_;
  std::map<std::string, Cover> regions_;
  std::vector<std::pair<const Stimulus*, Cover>> covers_;
};

}  // namespace adhex::model
