"""A user's cell has the states `w` and `w_1`, and a job of two beats differentiates both.

Python's gradient by `initial_w_1` is then the array of `initial_w` in beat 1.
Right: `value_and_grad` agrees with a finite difference, or the model is refused.
The control calls the second state `x`.
"""

import os
from pathlib import Path

from cases.bridges.kit import CONTROL, command, end, scratch

STATE = "x" if CONTROL else "w_1"
SOURCE = """
#include "model/plugin.hpp"
namespace adhex::model {
struct Twins {
  static constexpr CellSummary summary{"twins", "1", "Two recovery currents", 0.5};
  static constexpr std::array states{CellState{"v", 0}, CellState{"w", 0}, CellState{"STATE", 0}};
  static constexpr std::array parameters{CellParameter{"gain", "1/ms", 3, positive, "strength"}};
  static auto step(const auto& state, const auto& parameter, double dt) {
    const auto& [v, w, x] = state;
    const auto& [gain] = parameter;
    return std::tuple{v + dt * (gain * v * (v - 0.13) * (1 - v) - v * (w + 0.1 * x)),
                      w + dt / 80 * (v - w), x + dt / 40 * (v - x)};
  }
  static double stiffness(const auto& parameter) { return std::get<0>(parameter) + 1; }
};
ADHEX_CELL_PLUGIN(Twins)
}
"""
SITES = [{"center": [x, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5} for x in (0, 7)]
JOB = {
    "kind": "gradient",
    "grid": {"shape": [32, 24, 1], "spacing": 0.25},
    "time": {"dt": 0.025, "steps": 1400},
    "model": {"name": "twins"},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
    "beat": [{"stimulus": [site], "cotangent": 1} for site in SITES],
}

with scratch():
    Path("twins.hpp").write_text(SOURCE.replace("STATE", STATE))
    if not command("models", "build", "twins.hpp", "--out", "models"):
        assert not CONTROL
        end(5, "", "the model is refused")
    os.environ["ADHEX_MODELS"] = str(Path("models").absolute())
    import adhex

    with adhex.Cluster(threads=1) as cluster:
        f = adhex.value_and_grad(JOB, ["initial_w", f"initial_{STATE}"], cluster)
        slope = f([0.01, 0.01])[1][1]
        secant = (f([0.01, 0.0101])[0] - f([0.01, 0.0099])[0]) / 0.0002
found = f"the gradient by initial_{STATE} is {slope:.6g}, and its secant {secant:.6g}"
end(5, "" if abs(slope / secant - 1) < 0.01 else found, found)
