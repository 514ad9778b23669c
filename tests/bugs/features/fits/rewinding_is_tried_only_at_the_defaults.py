"""A cell plug-in's gate starts at 0, is never negative, and enters the voltage as
`pow(w + basal, 1.5)`. Its `fastest_gate` is true. The job sets `basal` to 0, and its gradient must
be that of `--reference`. The control keeps the default of 0.01."""

from cases.models.own import CONTROL, install
from cases.numerics.jobs import call, error, finish, run

SOURCE = """#include "model/plugin.hpp"
namespace adhex::model {
struct Hill {
  static constexpr CellSummary summary{"hill", "1", "Cells with a cooperative gate", 0.5};
  static constexpr std::array states{CellState{"v", 0}, CellState{"w", 0}};
  static constexpr std::array parameters{
      CellParameter{"gain", "1/ms", 3, positive, "strength of the excitation"},
      CellParameter{"tau", "ms", 80, positive, "time constant of recovery"},
      CellParameter{"basal", "1", 0.01, not_negative, "the gate's leak"}};
  static auto step(const auto& state, const auto& parameter, double dt) {
    const auto& [v, w] = state;
    const auto& [gain, tau, basal] = parameter;
    return std::tuple{v + dt * (gain * v * (v - 0.13) * (1 - v) - v * pow(w + basal, 1.5)),
                      w + dt / tau * (v * v - w)};
  }
  static double stiffness(const auto& parameter) { return std::get<0>(parameter) + 1; }
  static double fastest_gate(const auto& parameter) { return 1 / std::get<1>(parameter); }
};
ADHEX_CELL_PLUGIN(Hill)
}
"""
refusal = install(SOURCE)
assert not refusal, refusal
stimulus = {"lo": [-1, -1, -1], "hi": [1.5, 2, 1], "duration": 2, "amplitude": 0.5}
job = {
    "kind": "gradient",
    "differentiate": ["sigma_l"],
    "grid": {"shape": [40, 4, 1], "spacing": 0.25},
    "time": {"dt": 0.025, "steps": 800},
    "model": {"name": "hill", "basal": 0.01 if CONTROL else 0},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
    "beat": [{"cotangent": 1, "stimulus": [stimulus]}],
}
right = run(job, "--reference").arrays["grad_sigma_l"]
done = call("run", job)
if done.code != 0:
    finish(False, f"--reference has a gradient, but the job ends with {done.code}: {done.info}")
off = error(done.arrays["grad_sigma_l"], right)
finish(off <= 1e-12, f"the gradient is {off:.1e} from the reference")
