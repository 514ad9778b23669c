#include "sweep/adjoint_grain.hpp"

#include <gtest/gtest.h>

#include "halo/unsound.hpp"
#include "model/larchmont.hpp"
#include "model/stepper.hpp"

namespace adhex::sweep {
namespace {

// A weight that has grown smaller would round its tile's adjoint away, with the parity kept.
TEST(AdjointGrain, FindsAnyFlippedBitOfItsWeights) {
  model::Problem problem = model::larchmont_problem({16, 16, 8}, 100, 1);
  problem.sleeps = true;
  const Cells cells(problem.grid, problem.grid.box(), problem.round_steps, {});
  const auto stepper = equation_of(problem).stepper(problem, cells);
  const halo::Route route(cells, cells.owned(), stepper->state().layout(), true);
  const auto route_of = [&](const halo::Array&) -> const halo::Route& { return route; };
  band::Mask mask = band::Mask::around(problem.grid, cells.owned());
  for (band::Life& life : mask.lives) life.wakes = 0;
  halo::Payload payload{.tiles = halo::Selection::awake(&mask, 0)};
  stepper->state().append_to(payload, model::Vector::state);

  AdjointGrain grain(problem);
  grain.set_scale(1);
  const AdjointGrain::Weights weights = grain.weigh(payload, route_of);
  ASSERT_GT(weights.size(), 2U);
  grain.round(payload, route_of, weights);
  for (std::size_t bit = 0; bit < 16 * weights.size(); ++bit) {
    AdjointGrain::Weights flipped = weights;
    flipped[bit / 16] = static_cast<std::int16_t>(flipped[bit / 16] ^ (1 << bit % 16));
    EXPECT_THROW(grain.round(payload, route_of, flipped), halo::Corrupted) << bit;
  }
}

}  // namespace
}  // namespace adhex::sweep
