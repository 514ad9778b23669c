#include "fit/preconditioner.hpp"

#include <cmath>

#include "fit/registers.hpp"
#include "fit/smoother.hpp"
#include "fit/sweeps.hpp"

namespace adhex::fit {
namespace {

/// Takes most of what is smoother than `width` out of the smoother's u, and overwrites `spare`.
void add_high_pass(double width, const std::string& spare, std::vector<FieldOp>& ops) {
  constexpr double taken = 0.87;
  ops.emplace_back(Copy{solution_name, spare});
  ops.emplace_back(Blur{width});
  ops.emplace_back(Subtract{spare, taken});
}

}  // namespace

void add_preconditioned(const Unknown& unknown, const Term& term, const Extent& extent,
                        const Memory& memory, const Values& by_y, int step, double fitted_width,
                        std::vector<FieldOp>& ops) {
  // 1 / D has some of the regulariser's curvature in it already, and that of the smooth changes.
  const double share = fitted_width > 0 ? 0.2 : 0.7;
  const double mass = share * std::sqrt(memory.y_floor / memory.s_floor);
  const double largest_pivot = mass + term.most_stiffness() * extent.neighbourhood;
  ops.emplace_back(Move{.unknown = unknown, .memory = memory, .length = 0});
  for (const std::string& name : unknown.components()) {
    const Pose pose{unknown, name, memory, by_y, share};
    const std::string steps = step_name(name, step);
    ops.emplace_back(pose);
    if (fitted_width > 0) {
      ops.emplace_back(Copy{source_name, solution_name});
      add_high_pass(fitted_width, steps, ops);
      ops.insert(ops.end(), {Copy{solution_name, steps}, pose, Copy{steps, source_name}});
    }
    ops.emplace_back(Stiffen{unknown, term});
    add_solution(mass / largest_pivot, ops);
    if (fitted_width > 0) add_high_pass(fitted_width, steps, ops);
    ops.emplace_back(Copy{solution_name, steps});
  }
  ops.emplace_back(drop_smoother());
  ops.emplace_back(StepProducts{unknown, memory, step});
}

}  // namespace adhex::fit
