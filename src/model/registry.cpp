#include <algorithm>

#include "model/equation.hpp"
#include "model/monodomain.hpp"

namespace adhex::model {

// Each is made by ADHEX_CELL_MODEL in cell_models/.
CompiledCell compiled_MitchellSchaeffer();

std::vector<const Equation*> equations() {
  static const Monodomain mitchell_schaeffer(compiled_MitchellSchaeffer());
  return {&mitchell_schaeffer};
}

const Equation* find_equation(std::string_view name) {
  const std::vector<const Equation*> all = equations();
  const auto found = std::ranges::find_if(
      all, [&](const Equation* equation) { return equation->info().name == name; });
  return found == all.end() ? nullptr : *found;
}

}  // namespace adhex::model
