"""A stencil plug-in with 4 states and 59 parameters is within the manual's limit of 64. It must
build, or be refused with a message that gives the limit, and not with the compiler's complaint
about the engine's own headers. The control has 58 parameters."""

import re

from cases.models.own import CONTROL, install
from cases.numerics.jobs import finish

COUNT = 58 if CONTROL else 59
parameters = ", ".join(f'CellParameter{{"p{i}", "1", 1, positive, "a rate"}}' for i in range(COUNT))
refusal = install(
    """#include "model/plugin.hpp"
namespace adhex::model {
struct Many {
  static constexpr StencilSummary summary{"many", "1", "Many rates", 1};
  static constexpr std::array states{CellState{"u", 0}, CellState{"a", 0},
      CellState{"b", 0}, CellState{"c", 0}};
  static constexpr std::array parameters{PARAMETERS};
  static double weight(Index offset, Point spacing) { return laplacian({-2, 1}, offset, spacing); }
  static auto step(const auto& state, const auto& stencil, const auto& source,
      const auto& parameter, double dt) {
    const auto& [u, a, b, c] = state;
    return std::tuple{
        u + dt * (std::get<0>(parameter) * stencil + source - std::get<LAST>(parameter) * u * c),
        a + dt * (u - a), b + dt * (a - b), c + dt * (b - c)};
  }
  static double stable_step(const auto& parameter, double norm) {
    return 1 / (std::get<0>(parameter) * norm);
  }
};
ADHEX_STENCIL_PLUGIN(Many)
}
""".replace("PARAMETERS", parameters).replace("LAST", str(COUNT - 1))
)
if refusal:
    finish(
        "at most" in refusal,
        f"{4 + COUNT} states and parameters: " + re.sub(r"/\S*/model/", "model/", refusal),
    )
finish(True, f"{4 + COUNT} states and parameters build")
