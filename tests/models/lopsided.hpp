// All that the acoustic model is not: not linear, not at rest at first, and with a full stencil
// that has no symmetry.
#include "model/plugin.hpp"

namespace adhex::model {

struct Lopsided {
  static constexpr StencilSummary summary{"lopsided", "1", "A test of the transpose", 2};
  static constexpr std::array states{CellState{"u", 0.25}, CellState{"w", 0.5}};
  static constexpr std::array parameters{CellParameter{"rate", "1/ms", 1500, positive, "of u"},
                                         CellParameter{"decay", "1/ms", 100, positive, "of w"}};

  static double weight(Index offset, Point /*spacing*/) {
    return (4 + offset[0] + 0.5 * offset[1] * offset[2] - 0.25 * offset[2]) / 500;
  }

  static auto step(const auto& state, const auto& stencil, const auto& source,
                   const auto& parameter, double dt) {
    const auto& [u, w] = state;
    const auto& [rate, decay] = parameter;
    return std::tuple{u + dt * rate * (tanh(stencil + w) * (1 + source) - u),
                      w + dt * (rate * u * stencil / 8 - decay * w)};
  }

  static double stable_step(const auto& parameter, double norm) {
    return 1 / (std::get<0>(parameter) * (1 + norm));
  }
};

ADHEX_STENCIL_PLUGIN(Lopsided)

}  // namespace adhex::model
