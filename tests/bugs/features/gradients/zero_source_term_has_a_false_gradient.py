"""A heat model says `homogeneous = true`, and its `heating` is 0, so the claim is true of this
job's traces. The gradient by `heating` must be that of `--reference`, or the plug-in or the job
be refused with exit code 2. In the control the model makes no such claim."""

import numpy as np
from cases.hints.kit import sound
from cases.models.own import CONTROL, install
from cases.numerics.jobs import call, error, finish, run, worst_error

SOURCE = """#include "model/plugin.hpp"
namespace adhex::model {
struct Heat {
  static constexpr StencilSummary summary{"heat", "1", "Heat flow with heating", 1, true};
  %s
  static constexpr std::array states{CellState{"u", 0}};
  static constexpr std::array parameters{CellParameter{"k", "mm^2/ms", 1, positive,
      "diffusivity"},
                                         CellParameter{"heating", "1/ms", 0, any_sign,
                                             "steady heating"}};
  static double weight(Index offset, Point spacing) {
      return laplacian({-2, 1}, offset, spacing); }
  static auto step(const auto& state, const auto& stencil, const auto& source,
      const auto& parameter, double dt) {
    const auto& [u] = state;
    const auto& [k, heating] = parameter;
    return std::tuple{u + dt * (k * stencil + heating + source)};
  }
  static double stable_step(const auto& parameter, double norm) {
      return 2 / (std::get<0>(parameter) * norm); }
};
ADHEX_STENCIL_PLUGIN(Heat)
}
""" % ("" if CONTROL else "static constexpr bool homogeneous = true;")
if refusal := install(SOURCE):
    finish(True, f"the plug-in is refused: {refusal}")
job = {
    "kind": "gradient",
    "differentiate": ["heating"],
    "grid": {"shape": [200, 160, 1], "spacing": 0.5},
    "time": {"dt": 0.02, "steps": 120},
    "model": {"name": "heat"},
    "beat": [
        {
            "receivers": [[50, 40, 0], [12, 10, 0]],
            "cotangent": np.ones((2, 120)),
            "stimulus": [{"center": [10, 10, 0], "radius": 1.5, "duration": 1, "amplitude": 1}],
        }
    ],
}
found = call("run", job)
if found.code == 2:
    finish(True, f"the job is refused: {found.info['error']}")
right = run(job, "--reference")
sums = [result.arrays["grad_heating"].sum() for result in (sound(found), right)]
finish(
    worst_error(found, right) < 1e-12,
    f"the gradient by heating sums to {sums[0]:.5g}, and the reference's to {sums[1]:.5g}; "
    f"the traces are {error(found.arrays['traces_0'], right.arrays['traces_0']):.1g} apart",
)
