// A blur by a few implicit steps of diffusion, each solved by Chebyshev's iteration. It leaves a
// constant as it is, and is its own transpose.
//
// A wide blur has hundreds of sweeps, so a block does as many between two exchanges as its ghosts
// are deep, and takes those in one pass over memory. No bit depends on the blocks or that depth.
#pragma once

#include <array>
#include <span>

#include "fit/field_op.hpp"
#include "model/guarded.hpp"

namespace adhex::fit {

/// One block's part in a Blur. Fill the ghosts of stale(), call sweep(), and repeat until that has
/// no vector left.
class Blurring {
 public:
  Blurring(const Blur& op, const Cells& cells, const Values& owned);

  /// Padded vectors.
  std::span<Values> stale();
  /// The running parity of all its vectors, which whoever fills them must keep.
  Parity& parity() { return parity_; }
  void sweep();
  /// Throws halo::Corrupted if a bit has flipped since it was made.
  Values result() const;

 private:
  /// Cells that follow each other along z, and find their neighbours at the same distances.
  struct Stretch {
    std::uint32_t first;
    std::uint32_t count;
    std::array<std::int32_t, 6> to_neighbours;  ///< 0 where there is none, so that nothing flows.
  };

  void add_stretches(const Box& plane);
  int sweeps_in_round() const;
  void sweep_plane(const Sweep& by, std::size_t plane, const Values& now, Values& before);

  const Cells& cells_;
  Point coupling_{};  ///< Between neighbours along each axis.
  double pivot_ = 1;
  std::vector<Sweep> sweeps_;  ///< Of one step.
  int swept_ = 0;              ///< In all steps.
  std::vector<Stretch> stretches_;
  std::vector<std::size_t> planes_{0};  ///< Where the stretches of each plane across x begin.
  model::Guarded tables_{"stretches of a blur"};
  std::array<Values, 2> solutions_;  ///< After the last sweep, and before it.
  Values source_;
  Parity parity_ = 0;
};

}  // namespace adhex::fit
