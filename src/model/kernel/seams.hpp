// What the slabs of a round leave for its seams: see cuts.hpp.
#pragma once

#include "model/kernel/cuts.hpp"
#include "model/kernel/ring_kernels.hpp"
#include "model/problem.hpp"
#include "model/scratch.hpp"

namespace adhex::model {

class Seams {
 public:
  /// `cuts` are Cuts::planes. All must outlive it.
  Seams(const Rows& rows, const Selection& awake, const Arrays& arrays, std::span<const int> cuts,
        int stages, bool reverse);

  /// About what each cut takes in reverse, or 0 if the block is too thin to be cut.
  static std::uint64_t bytes_of_one(const Problem& problem, const BlockInfo& block);

  /// A line for each of the list of plane x, which is at the edge of the cut's seam.
  double* lines(int cut, int x) const { return rooms_[cut].lines + packed_before(cut, x); }

  /// A record for each line of the list, if a seam takes some of the steps of the piece's plane x.
  /// They must outlast the slabs, so all strips work on them in place. Null for other planes.
  double* element_sums(const Piece& piece, int x) const;

  /// Where the piece's plane x adds its elements' sums for its own cells. A cell first takes those
  /// of the plane below it, so the first plane above a seam has to wait.
  PlaneSums cell_sums(const Piece& piece, int x) const;
  /// After the cut's seam and slabs. Returns the change of the sums' parity.
  Parity add_waiting_sums(int cut) const;

 private:
  struct Room {
    double* lines;
    double* element_sums;
    PlaneSums waiting;
  };

  std::ptrdiff_t packed_before(int cut, int x) const {
    return awake_.packed_start(x) - awake_.packed_start(cuts_[cut] - stages_);
  }
  PlaneSums own_sums(int x) const { return {arrays_.tissue.sums + rows_.start(x), arrays_.stride}; }

  const Rows& rows_;
  const Selection& awake_;
  const Arrays& arrays_;
  std::span<const int> cuts_;
  int stages_;
  LentScratch scratch_{Scratch::seams};
  std::vector<Room> rooms_;
};

}  // namespace adhex::model
