"""A cell plug-in has one gate that starts at 0, is never negative, and enters the voltage as
`pow(w, 1.5)`. Its `fastest_gate` is true. The gradient must be that of `--reference`. The
control has no `fastest_gate`."""

from cases.models.own import CONTROL, install
from cases.numerics.jobs import call, error, finish, run

SOURCE = """#include "model/plugin.hpp"
namespace adhex::model {
struct Hill {
  static constexpr CellSummary summary{"hill", "1",
      "FitzHugh-Nagumo cells with a cooperative gate", 0.5};
  static constexpr std::array states{CellState{"v", 0}, CellState{"w", 0}};
  static constexpr std::array parameters{CellParameter{"gain", "1/ms", 3, positive,
      "strength of the excitation"},
                                         CellParameter{"tau", "ms", 80, positive,
                                             "time constant of recovery"}};
  static auto step(const auto& state, const auto& parameter, double dt) {
    const auto& [v, w] = state;
    const auto& [gain, tau] = parameter;
    return std::tuple{v + dt * (gain * v * (v - 0.13) * (1 - v) - v * pow(w, 1.5)),
        w + dt / tau * (v * v - w)};
  }
  static double stiffness(const auto& parameter) { return std::get<0>(parameter) + 1; }
  GATE
};
ADHEX_CELL_PLUGIN(Hill)
}
"""
GATE = "static double fastest_gate(const auto& parameter) { return 1 / std::get<1>(parameter); }"
refusal = install(SOURCE.replace("GATE", "" if CONTROL else GATE))
if refusal:
    finish("fastest_gate" in refusal, refusal)
job = {
    "kind": "gradient",
    "differentiate": ["sigma_l"],
    "grid": {"shape": [40, 4, 1], "spacing": 0.25},
    "time": {"dt": 0.025, "steps": 800},
    "model": {"name": "hill"},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
    "beat": [
        {
            "cotangent": 1,
            "stimulus": [{"lo": [-1, -1, -1], "hi": [1.5, 2, 1], "duration": 2, "amplitude": 0.5}],
        }
    ],
}
right = run(job, "--reference").arrays["grad_sigma_l"]
done = call("run", job)
if done.code != 0:
    finish(
        False,
        f"--reference gives a gradient whose sum is {right.sum():.6g}; the job ends with "
        f"{done.code}: {done.info.get('error')}",
    )
off = error(done.arrays["grad_sigma_l"], right)
finish(off <= 1e-12, f"the gradient is {off:.1e} from the reference")
