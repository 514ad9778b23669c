// The acoustic wave equation, p_tt + damping p_t = speed^2 (laplacian p + source), to eighth order
// in space. The step is the leapfrog. Its second state is (p[n] - p[n-1]) / (speed dt)^2, so that
// only one state's step depends on the speed, and the tape needs only one slope.
#include "model/compile_stencil_model.hpp"

namespace adhex::model {

struct Acoustic {
  static constexpr StencilSummary summary{
      "acoustic", "3", "Acoustic waves", 4, /*linear=*/true, /*wave_speed=*/"speed"};
  static constexpr bool homogeneous = true;
  static constexpr std::array states{CellState{"pressure", 0}, CellState{"momentum", 0}};
  static constexpr std::array parameters{
      CellParameter{"speed", "mm/ms", 1500, positive, "speed of sound"},
      CellParameter{"damping", "1/ms", 0, not_negative, "absorption, as in a layer at the walls"}};

  static double weight(Index offset, Point spacing) {
    return laplacian({-205.0 / 72, 8.0 / 5, -1.0 / 5, 8.0 / 315, -1.0 / 560}, offset, spacing);
  }

  static auto step(const auto& state, const auto& stencil, const auto& source,
                   const auto& parameter, double dt) {
    const auto& [pressure, momentum] = state;
    const auto& [speed, damping] = parameter;
    const auto reach = speed * dt;
    const auto next_momentum = fma(fma(-dt, damping, 1), momentum, stencil + source);
    return std::tuple{fma(reach * reach, next_momentum, pressure), next_momentum};
  }

  /// The root of norm (speed dt)^2 + 2 damping dt = 4.
  static double stable_step(const auto& parameter, double norm) {
    const auto& [speed, damping] = parameter;
    return 4 / (damping + sqrt(damping * damping + 4 * norm * speed * speed));
  }
};

ADHEX_STENCIL_MODEL(Acoustic)

}  // namespace adhex::model
