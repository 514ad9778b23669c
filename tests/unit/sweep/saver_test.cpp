#include "sweep/saver.hpp"

#include <gtest/gtest.h>

#include "model/larchmont.hpp"

namespace adhex::sweep {
namespace {

// The worker writes a piece only if it still has its checksum. Without one, a bit that flips while
// the piece waits for its turn would be saved, and used by whichever epoch goes on from there.
TEST(Saver, GivesEveryPieceAChecksumAsItIsMade) {
  const model::Problem problem = model::larchmont_problem({16, 16, 8}, 100, 1);
  const Cells cells(problem.grid, problem.grid.box(), problem.round_steps, {});
  const auto stepper = equation_of(problem).stepper(problem, cells);
  Band band(problem, cells, *stepper);
  Snapshots snapshots(problem, cells, stepper->state(), band);
  halo::Ledger ledger;
  BeatData beat;
  const Guard guard(*stepper, band, beat, {});
  Context context;
  const fit::Registers registers;
  Saver saver(problem, cells, *stepper, band, snapshots, ledger, beat, guard, context, registers);

  context.tick = 1;
  context.port.start(saver.save_forward({{1, 1}}));
  ASSERT_TRUE(std::holds_alternative<Flush*>(*context.port.resume()));
  const Save& save = *std::get<Save*>(*context.port.resume());
  EXPECT_GE(save.pieces.size(), 2U);
  for (const Save::Piece& piece : save.pieces)
    EXPECT_TRUE(piece.sum == checksum(piece.bytes.view())) << piece.name;
}

}  // namespace
}  // namespace adhex::sweep
