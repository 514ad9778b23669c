#include "model/larchmont.hpp"

#include <gtest/gtest.h>

#include "model/reference.hpp"

namespace adhex::model {
namespace {

TEST(Larchmont, InputsDependOnTheCellAndNotOnTheBlock) {
  const Problem problem = larchmont_problem(larchmont_shape, larchmont_steps, 5);
  ASSERT_EQ(problem.beats[0].stimuli.size(), 24);
  const Cells large(problem.grid, {{500, 300, 0}, {506, 307, 512}}, 1, {});
  const Cells small(problem.grid, {{502, 301, 200}, {505, 307, 233}}, 1, {});
  const Fields of_large = larchmont_inputs(problem, large, 5);
  const Fields of_small = larchmont_inputs(problem, small, 5);
  ASSERT_EQ(of_small.size(), 6);
  for (const auto& [name, values] : of_small) {
    const Values& expected = of_large.at(name);
    const Values& found = values;
    small.for_each(small.owned(), [&](Index cell, std::size_t i) {
      ASSERT_EQ(found[i], expected[large.owned_index(cell)]);
    });
  }
  EXPECT_LE(std::ranges::max(of_large.at("sigma_l")), 0.35);
  EXPECT_NEAR(of_large.at("fibre_x").front(), 0.5, 1e-15);
  EXPECT_EQ(of_large.at("fibre_y").front(), -of_large.at("fibre_y").back());
}

TEST(Larchmont, AStandInHasAFrontAtItsLastStep) {
  for (const auto& [shape, steps] : {std::pair{Index{24, 20, 10}, 700},
                                     {{64, 48, 1}, 1500},
                                     {{120, 6, 4}, 300},
                                     {{16, 16, 16}, 200}}) {
    const Problem problem = larchmont_problem(shape, steps, 1);
    const Cells cells(problem.grid, problem.grid.box(), 1, {});
    ReferenceInputs inputs;
    for (const auto& [name, values] : larchmont_inputs(problem, cells, 1)) {
      inputs[name] = Bytes::adopt(values);
    }
    const ReferenceBeat beat = run_reference(problem, inputs, ReferencePass::forward).beats[0];
    EXPECT_GT(beat.late, 0) << shape[0];
    EXPECT_GT(beat.rms, 0.01) << shape[0];
    EXPECT_LT(beat.rms, 0.15 * steps * problem.dt) << shape[0];
  }
}

}  // namespace
}  // namespace adhex::model
