"""A cable is given `velocity_l = 0.6`, and a cell parameter that has another value in its last
30%, where it changes the speed. Either the job is refused with exit code 2, or the front has
that velocity there to 1%. A fit of such a parameter must write no velocities. In the control
each field has one value, and only the conductivity is fitted."""

import numpy as np
from cases.models.own import CONTROL, install
from cases.numerics.jobs import call, finish, run

SOURCE = """#include "model/plugin.hpp"
namespace adhex::model {
struct Drugged {
  static constexpr CellSummary summary{"drugged", "1", "FitzHugh-Nagumo cells with a drug",
      0.5};
  static constexpr std::array states{CellState{"v", 0}, CellState{"w", 0}};
  static constexpr std::array parameters{CellParameter{"block", "1", 0, not_negative,
      "share of the channels that are blocked"}};
  static auto step(const auto& state, const auto& parameter, double dt) {
    const auto& [v, w] = state;
    const auto& [block] = parameter;
    return std::tuple{v + dt * (3 * (1 - block) * v * (v - 0.13) * (1 - v) - v * w),
        w + dt / 80 * (v - w)};
  }
  static double stiffness(const auto& parameter) { return 3 * (1 - std::get<0>(parameter)) + 1;
      }
};
ADHEX_CELL_PLUGIN(Drugged)
}
"""
assert install(SOURCE) is None
CELLS, SPACING, VELOCITY = 400, 0.1, 0.6
patch = (np.arange(CELLS) >= 280).reshape(CELLS, 1, 1)
pacing = {"lo": [-1, -1, -1], "hi": [1.5, 1, 1], "duration": 2, "amplitude": 0.5}
cable = {
    "kind": "forward",
    "grid": {"shape": [CELLS, 1, 1], "spacing": SPACING},
    "time": {"duration": 120},
    "tissue": {"velocity_l": VELOCITY, "velocity_t": VELOCITY},
    "beat": [{"stimulus": [pacing]}],
}
wrong, said = False, []
for name, key, usual, other in [
    ("drugged", "block", 0.0, 0.5),
    ("mitchell-schaeffer", "tau_close", 150.0, 10.0),
    ("mitchell-schaeffer", "tau_close", 150.0, 30.0),
]:
    done = call(
        "run",
        cable | {"model": {"name": name, key: np.where(patch, usual if CONTROL else other, usual)}},
    )
    if done.code == 2:
        said.append(f"{key} = {other} is refused")
        continue
    assert done.code == 0, done.info
    times = done.arrays["activation_0"].ravel()
    speed = 40 * SPACING / (times[350] - times[310])
    wrong |= not abs(speed / VELOCITY - 1) <= 0.01
    said.append(f"{speed:.3f} m/s where {key} = {usual if CONTROL else other}")

tissue = {"sigma_l": 0.6, "sigma_t": 0.6}
truth = run(
    cable
    | {
        "tissue": tissue,
        "model": {"name": "drugged", "block": np.where(patch, 0 if CONTROL else 0.5, 0.0)},
    }
).arrays["activation_0"]
bounds = {"sigma_l": [0.55, 0.65]} | ({} if CONTROL else {"block": [0, 0.7]})
fit = run(
    cable
    | {
        "kind": "fit",
        "tissue": tissue,
        "model": {"name": "drugged"},
        "beat": [{"stimulus": [pacing], "observed": truth}],
        "fit": {"parameters": list(bounds), "bounds": bounds, "iterations": 30},
    }
)
if "velocity_l" in fit.arrays:
    times = fit.arrays["activation_0"].ravel()
    speed, written = (
        40 * SPACING / (times[350] - times[310]),
        fit.arrays["velocity_l"].ravel()[310:350].mean(),
    )
    wrong |= not abs(written / speed - 1) <= 0.02
    said.append(f"a fit writes velocity_l = {written:.3f} where its own front has {speed:.3f}")
finish(not wrong, f"velocity_l = {VELOCITY} gives, with exit code 0, " + "; ".join(said))
