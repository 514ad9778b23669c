"""The gradient of a late activation time, against central differences of 0.5% in the conductivity.

One strip's slope has about 1% of noise from the steps, of either sign, so four are averaged.
The times must stay those of the published rates, to a hundredth of what half the step changes."""

import numpy as np
from cases.numerics.jobs import finish, run

SHAPE, STEP = (400, 12, 1), 0.005
PUBLISHED, WITHIN = (83.30555, 83.36086, 83.22079, 83.38136), 0.018  # ms


def job(seed, scale):
    field = scale * np.random.default_rng(seed).uniform(0.7, 1.3, SHAPE)
    far_end = np.zeros(SHAPE)
    far_end[-20:] = 1 / 240
    stimulus = {"center": [0, 0, 0], "radius": 2, "duration": 2, "amplitude": 40}
    return {
        "kind": "gradient",
        "grid": {"shape": SHAPE, "spacing": 0.125},
        "time": {"duration": 90, "dt": 0.02},
        "model": {"name": "ten-tusscher"},
        "tissue": {"sigma_l": 0.17 * field, "sigma_t": 0.08 * field, "fibres": [1, 0.5, 0]},
        "beat": [{"cotangent": far_end, "stimulus": [stimulus]}],
    }


errors = []
for seed in range(4):
    tissue, result = job(seed, 1)["tissue"], run(job(seed, 1))
    if abs(result.info["loss"] - PUBLISHED[seed]) > WITHIN:
        finish(
            False,
            f"the far end activates at {result.info['loss']:.3f} ms for {PUBLISHED[seed]:.3f}",
        )
    slope = sum((result.arrays[f"grad_{k}"] * tissue[k]).sum() for k in ("sigma_l", "sigma_t"))
    up, down = (run(job(seed, 1 + s)).info["loss"] for s in (STEP, -STEP))
    errors.append(slope / ((up - down) / (2 * STEP)) - 1)
    print(f"strip {seed}: the gradient gives {slope:.3f}, which is off by {errors[-1]:+.2%}")
finish(abs(np.mean(errors)) < 0.025, f"the gradient is off by {np.mean(errors):+.1%} on average")
