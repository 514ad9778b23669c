"""A fit of sigma_l and of a plug-in's `sigma_leak`, a rate in 1/ms, must write no velocity for
the latter. In the control it is called `leak`."""

from cases.hints import cells
from cases.models.own import CONTROL, install
from cases.numerics.jobs import finish, run

name = "leak" if CONTROL else "sigma_leak"
if refusal := install(cells.source(name=name)):
    finish(not CONTROL, f"the plug-in is refused: {refusal}")
beat = cells.FORWARD["beat"][0] | {"observed": run(cells.FORWARD).arrays["activation_0"]}
table = {
    "parameters": ["sigma_l", name],
    "bounds": {"sigma_l": [0.1, 0.5], name: [0.001, 0.3]},
    "iterations": 2,
}
arrays = run(cells.FORWARD | {"kind": "fit", "beat": [beat], "fit": table}).arrays
speeds = {key: values.mean() for key, values in arrays.items() if key.startswith("velocity")}
finish(
    set(speeds) <= {"velocity_l", "velocity_t"},
    "it writes " + ", ".join(f"{key} = {value:.3g} m/s" for key, value in speeds.items()),
)
