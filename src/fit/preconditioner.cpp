#include "fit/preconditioner.hpp"

#include <cmath>

#include "fit/registers.hpp"
#include "fit/smoother.hpp"
#include "fit/sweeps.hpp"

namespace adhex::fit {

void add_preconditioned(const Unknown& unknown, const Term& term, const Extent& extent,
                        const Memory& memory, const Values& by_y, int step,
                        std::vector<FieldOp>& ops) {
  constexpr double share = 0.7;  // 1 / D has some of the regulariser's curvature in it already.
  const double mass = share * std::sqrt(memory.y_floor / memory.s_floor);
  const double largest_pivot = mass + term.most_stiffness() * extent.neighbourhood;
  ops.emplace_back(Move{.unknown = unknown, .memory = memory, .length = 0});
  for (const std::string& name : unknown.components()) {
    ops.emplace_back(Pose{unknown, name, memory, by_y, share});
    ops.emplace_back(Stiffen{unknown, term});
    add_solution(mass / largest_pivot, ops);
    ops.emplace_back(Copy{solution_name, step_name(name, step)});
  }
  ops.emplace_back(drop_smoother());
  ops.emplace_back(StepProducts{unknown, memory, step});
}

}  // namespace adhex::fit
