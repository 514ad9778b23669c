#include <algorithm>

#include "model/equation.hpp"
#include "model/monodomain.hpp"
#include "model/stencil_equation.hpp"

namespace adhex::model {

// Each is made by ADHEX_CELL_MODEL in cell_models/.
CompiledCell compiled_MitchellSchaeffer();
CompiledCell compiled_AlievPanfilov();
CompiledCell compiled_TenTusscher();
// And by ADHEX_STENCIL_MODEL in stencil_models/.
CompiledStencil compiled_Acoustic();

std::vector<const Equation*> equations() {
  static const Monodomain mitchell_schaeffer(compiled_MitchellSchaeffer());
  static const Monodomain aliev_panfilov(compiled_AlievPanfilov());
  static const Monodomain ten_tusscher(compiled_TenTusscher());
  static const StencilEquation acoustic(compiled_Acoustic());
  return {&mitchell_schaeffer, &aliev_panfilov, &ten_tusscher, &acoustic};
}

const Equation* find_equation(std::string_view name) {
  const std::vector<const Equation*> all = equations();
  const auto found = std::ranges::find_if(
      all, [&](const Equation* equation) { return equation->info().name == name; });
  return found == all.end() ? nullptr : *found;
}

}  // namespace adhex::model
