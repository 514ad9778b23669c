#include "driver/phases/blurs.hpp"

#include <cmath>

#include "fit/smoother.hpp"
#include "fit/sweeps.hpp"

namespace adhex::driver {

void add_blur(const std::string& name, double width, Ops& ops) {
  ops.insert(ops.end(), {fit::Copy{name, fit::solution_name}, fit::Blur{width},
                         fit::Copy{fit::solution_name, name}, fit::drop_smoother()});
}

Routine make_grid_for_blurs(const Fitted& fitted) {
  if (fitted.probes().coarse) co_await fitted.fit.coarse.make();
}

// A coarse cell at a wall stands for less tissue than the others, so each counts by its volume.
void add_blur(const Fitted& fitted, const std::string& name, double width, Ops& ops) {
  const double spacing = fitted.probes().coarse ? fitted.settings.coarse.value().spacing : INFINITY;
  if (width < spacing) return add_blur(name, width, ops);
  // Each way between the grids adds a sixth of the spacing's square to the variance.
  const double rest = std::sqrt(width * width - spacing * spacing / 3);
  const std::string volumes = name + ".volumes";
  ops.insert(ops.end(), {sweep::Restrict{name, volumes}, sweep::OnGrid{true},
                         fit::Pair{name, fit::Pair::product, name, volumes}});
  add_blur(name, rest, ops);
  add_blur(volumes, rest, ops);
  ops.insert(ops.end(), {fit::Pair{name, fit::Pair::quotient, name, volumes}, sweep::OnGrid{false},
                         sweep::Prolong{name}, sweep::OnGrid{true}, fit::Drop{{name, volumes}},
                         sweep::OnGrid{false}});
}

}  // namespace adhex::driver
