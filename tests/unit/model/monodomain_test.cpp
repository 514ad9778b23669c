#include <gtest/gtest.h>

#include <cmath>

#include "model/kernel/rows.hpp"
#include "unit/model/stepped_blocks.hpp"

namespace adhex::model {
namespace {

double stable_step(Index shape, Point spacing, Point fibre,
                   Quadrature quadrature = Quadrature::gauss) {
  Problem problem = TissueCase(0).problem;
  problem.quadrature = quadrature;
  problem.grid = {shape, spacing};
  const Values tissue{0.35, 0.0875, fibre[0], fibre[1], fibre[2]};
  for (std::size_t i = 0; i < tissue.size(); ++i) problem.parameters[i].uniform = tissue[i];
  const Cells cells(problem.grid, problem.grid.box(), 1, {});
  return find_equation(problem.model)->step_limit(problem, cells, {}).step();
}

double limit(double sigma, double spacing) {
  return 2 / (4 * sigma / 1.4 / (spacing * spacing) + 0.87 / 0.3);
}

TEST(StableStep, FollowsTheLargestEigenvalue) {
  constexpr Point even{0.125, 0.125, 0.125};
  EXPECT_NEAR(stable_step({4, 4, 4}, even, {1, 0, 0}), 0.0299, 1e-4);
  EXPECT_NEAR(stable_step({4, 4, 4}, even, {1, -2, 3}), limit(0.35, 0.125), 1e-12);
  EXPECT_NEAR(stable_step({4, 4, 4}, {0.5, 0.1, 0.2}, {1, 0, 0}), limit(0.0875, 0.1), 1e-12);
}

TEST(StableStep, LeavesOutAThinAxis) {
  EXPECT_NEAR(stable_step({4, 1, 4}, {0.2, 0.001, 0.2}, {0, 1, 0}), limit(0.0875, 0.2), 1e-12);
}

TEST(StableStep, FollowsTheTraceWithNodalQuadrature) {
  const auto nodal = [](Index shape, Point fibre) {
    return stable_step(shape, {0.2, 0.2, 0.2}, fibre, Quadrature::nodal);
  };
  EXPECT_NEAR(nodal({4, 4, 4}, {1, -2, 3}), limit(0.35 + 2 * 0.0875, 0.2), 1e-12);
  EXPECT_NEAR(nodal({4, 1, 4}, {0, 1, 0}), limit(2 * 0.0875, 0.2), 1e-12);
}

TEST(StableStep, IsBelowTheTracesWithNodalQuadratureAndFibresOnADiagonal) {
  Problem problem = TissueCase(0).problem;
  problem.quadrature = Quadrature::nodal;
  problem.grid = {{4, 4, 4}, {0.2, 0.2, 0.2}};
  const Values tissue{0.3, 0.01, 1, -1, 1};
  for (std::size_t i = 0; i < tissue.size(); ++i) problem.parameters[i].uniform = tissue[i];
  const Cells cells(problem.grid, problem.grid.box(), 1, {});
  EXPECT_NEAR(equation_of(problem).step_limit(problem, cells, {}).step(),
              limit(2 * 0.01 + 4.0 / 3 * 0.29, 0.2), 1e-12);
}

TEST(StableStep, FindsTheWorstElementAndTheWorstCell) {
  TissueCase given(3);
  Problem problem = given.problem;
  problem.grid.periodic = {};
  const Cells walled(problem.grid, problem.grid.box(), 1, {});
  const auto step = [&] {
    return given.equation->step_limit(problem, walled, given.fields).step();
  };
  const double before = step();
  given.fields["sigma_l"].back() *= 100;
  const double conductive = step();
  EXPECT_LT(conductive, before / 2);
  std::ranges::find(problem.parameters, "tau_in", &Parameter::name)->uniform.reset();
  given.fields["tau_in"].assign(walled.padded_count(), 0.3);
  EXPECT_EQ(step(), conductive);
  given.fields["tau_in"][1] = 1e-4;
  EXPECT_LT(step(), 2e-4 / 0.87);
}

TEST(Rows, ACurvedWallTakesLittleMoreThanItsCells) {
  const Grid grid{.shape = {56, 56, 56}};
  const auto wall = [](Index cell) {
    return std::abs(std::hypot(cell[0] + 80.0, cell[1] + 60.0, cell[2] + 70.0) - 170) < 7;
  };
  const Cells cells(grid, grid.box(), 4, Cells::pack_mask(grid, grid.box(), 4, wall));
  const Rows rows(cells);
  EXPECT_LT(cells.owned_count(), grid.box().size() / 3);
  EXPECT_GE(rows.computed_cells(), cells.owned_count());
  EXPECT_LT(rows.computed_cells(), 1.5 * cells.owned_count());
  EXPECT_LT(rows.size(), 1.5 * cells.owned_count());
}

TEST(Rows, SheetsAndLinesFillTheirLanes) {
  for (const Index shape : {Index{64, 64, 1}, {64, 1, 64}, {1, 64, 64}, {64, 1, 1}, {1, 64, 1}}) {
    const Grid grid{.shape = shape};
    const Cells cells(grid, grid.box(), 4, {});
    EXPECT_EQ(Rows(cells).computed_cells(), grid.box().size());
  }
}

}  // namespace
}  // namespace adhex::model
