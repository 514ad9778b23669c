// The cells of one block that each stimulus covers, and the forcing that a slice gets from them.
//
// The forcing is a linear input, so the loss's derivative by it is the voltage's adjoint. For each
// cell of a source (see sources.hpp), the reverse pass sums that over the steps, and gradient()
// chains the sums to the source's numbers. A cell's sums do not depend on the order of the slices.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "model/kernel/rates.hpp"
#include "model/kernel/rows.hpp"
#include "model/kernel/slice.hpp"
#include "model/sources.hpp"

namespace adhex::model {

class Stimuli {
 public:
  Stimuli(const Problem& problem, const Rows& rows) : problem_(problem), rows_(rows) {}

  /// The bytes for each stretch of a row that a stimulus covers.
  static constexpr std::size_t stretch_bytes() { return sizeof(Stretch); }

  /// Takes the region of each beat's stimuli from `padded`.
  void set_regions(const Fields& padded);
  void start(int beat);

  /// Sets the slice's forcing if a stimulus is on there. It lasts until this thread's next call.
  void force(Slice& slice, int step, bool with_tangent) const;

  /// The change of all sources' numbers, or nothing if they do not change.
  void set_direction(Values direction);

  void start_adjoint() { set_sums(Values(2 * paced_.size())); }
  /// Call it before the slice is reversed.
  void gather(const Slice& slice, int step, const double* adjoint);
  std::span<const double> sums() const { return sums_; }
  void set_sums(Values sums);
  /// By all sources' numbers. Ghosts count too, since each holds a part of its owner's adjoint.
  Values gradient(const Rates& rates) const;

  /// The cells of the beat's stimuli and of all regions, the direction, and the sums.
  Guarded guarded_cells() const;
  Guarded guarded_direction() const;
  Guarded guarded_sums() const;

 private:
  /// Local cells from (x, y, z.begin) to (x, y, z.end).
  struct Stretch {
    int x;
    int y;
    Range z;
    std::size_t paced = 0;  ///< For a source, the place of the first in paced_.
  };
  /// Sorted by (x, y).
  using Cover = std::vector<Stretch>;

  struct Covered {
    const Stimulus* stimulus;
    std::shared_ptr<const Cover> cells;  ///< A region's stimuli share theirs.
    std::size_t first_number = 0;        ///< Of a source.
  };

  Cover cover(const Box& box, const auto& covers) const;
  Cover cover_of_source(const Stimulus& source);
  static std::span<const Stretch> within(const Covered& covered, const Slice& slice, int step);
  void add_source(const Covered& covered, const Stretch& stretch, int step, double* forcing,
                  double* changes) const;

  const Problem& problem_;
  const Rows& rows_;
  std::map<std::string, std::shared_ptr<const Cover>> regions_;
  std::vector<Covered> covers_;
  std::deque<Paced> paced_;  ///< It may be large, and a vector would hold it twice while it grows.
  Values sums_;  ///< For each of paced_: the adjoint times the amplitude, and times its slope.
  Values direction_;
  Parity cells_parity_ = 0;
  Parity direction_parity_ = 0;
  Parity sums_parity_ = 0;
};

}  // namespace adhex::model
