"""Nodal quadrature with fibres along (1, 1, 1). The chosen step and the stated limit must be
stable, and the limit must not refuse steps that are."""

import numpy as np
from cases.numerics.jobs import call, finish, run, with_time


def job(shape, ratio, fibres=(1, 1, 1)):
    stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "forward",
        "grid": {"shape": shape, "spacing": 0.1, "quadrature": "nodal"},
        "time": {"duration": 25},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.3 / ratio, "fibres": fibres},
        "beat": [{"stimulus": [stimulus]}],
    }


for fibres, stable in ((1, 0, 0), 0.01891), ((1, 1, 1), 0.01627):
    if (limit := call("check", job([30] * 3, 10, fibres)).info["stability_limit"]) < 0.98 * stable:
        finish(
            False, f"with fibres along {fibres} the limit is {limit:.4g} ms, but {stable} is stable"
        )

wrong = []
for shape, ratio, share in (([60, 60, 3], 30, None), ([60, 60, 3], 10, 0.95), ([30] * 3, 10, 0.99)):
    plain = job(shape, ratio)
    limit = call("check", plain).info["stability_limit"]
    tried = call("run", with_time(plain, dt=share * limit) if share else plain)
    right = run(with_time(plain, dt=limit / 2)).arrays["activation_0"]
    what = f"{shape}, ratio {ratio}, " + (f"{share} of the limit" if share else "the chosen step")
    print(f"{what}: exit code {tried.code} {tried.info.get('error', '')}")
    if tried.code != 0 or np.nanmax(abs(tried.arrays["activation_0"] - right)) > 0.2:
        wrong.append(what)
finish(not wrong, f"{len(wrong)} of 3 steps within the stated limit are unstable")
