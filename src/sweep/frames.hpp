// Carries values between the frames of the job's blocks (see fit/transfer.hpp) and the blocks of
// the coarse grid, each of which lives in one of the job's: its host.
//
// Where a frame overlaps a coarse block, the two trade a message each way, of which one may be
// empty. A host takes them in the order of the blocks, so no bit depends on which blocks are hosts.
#pragma once

#include "sweep/ops.hpp"
#include "sweep/requests.hpp"

namespace adhex::sweep {

class Frames {
 public:
  /// What a host does where frames overlap.
  enum class Merge : std::uint8_t { add, copy };

  /// `fine` and `context` must outlive it.
  Frames(const model::Problem& fine, BlockId block, const Partition& coarse, const Coarsen& op,
         Context& context);

  /// The coarse block that lives in this one, if any.
  std::optional<BlockId> guest() const { return guest_; }

  /// Gives a host a value for each cell of its guest's box, grown by `depth`. Every block must do
  /// the same. Throws halo::Unsound if any come damaged.
  Routine gather(const Values& framed, int depth, Merge merge, Values& boxed);
  /// The other way, at no depth.
  Routine scatter(const Values& boxed, Values& framed);

 private:
  /// The box of one end's vector, and the part of it that each peer has too.
  struct End {
    Box box;
    std::map<BlockId, Box> shared;
  };
  End frame_end(int depth) const;
  End host_end(int depth) const;
  Routine carry(End from, const Values& values, End to, Merge merge, Values& carried);

  const model::Problem& fine_;
  BlockId block_;
  Partition coarse_;
  Index stride_;
  Hosts hosts_;
  std::optional<BlockId> guest_;
  Context& context_;
};

}  // namespace adhex::sweep
