"""`verify` on plain sheets with default cells. It must pass them all,
and its differences must still be able to show a gradient that is 0.1% off."""

import re

import numpy as np
from cases.numerics.jobs import call, finish


def sheet(model, shape, spacing, duration, sigmas, stimulus, squeeze, slowness):
    x, y, _ = spacing * np.indices(shape)
    return {
        "kind": "gradient",
        "grid": {"shape": shape, "spacing": spacing},
        "time": {"duration": duration},
        "model": {"name": model},
        "tissue": dict(zip(("sigma_l", "sigma_t"), sigmas, strict=False)),
        "beat": [{"observed": np.hypot(x, squeeze * y) * slowness, "stimulus": [stimulus]}],
    }


box = {"lo": [0, 0, 0], "hi": [1.5, 1.5, 1.5], "duration": 2, "amplitude": 36}
ball = {"center": [0, 0, 0], "radius": 2, "duration": 2, "amplitude": 0.5}
jobs = [sheet("ten-tusscher", (100, 35, 1), 0.2, 45, (0.1334, 0.05), box, 1.5, 1.3)]
for seed in range(10, 60):
    random = np.random.default_rng(seed)
    sigmas = round(random.uniform(0.2, 0.35), 3), round(random.uniform(0.08, 0.12), 3)
    slowness = round(random.uniform(1.5, 3), 2)
    jobs.append(sheet("mitchell-schaeffer", (40, 24, 1), 0.25, 35, sigmas, ball, 1.6, slowness))

failed, tolerances = 0, []
for job in jobs:
    result = call("verify", job)
    differences = [
        c for c in result.info.get("checks", []) if re.search("Taylor|differenc", c["name"])
    ]
    tolerances.append(min((check["tolerance"] for check in differences), default=1))
    if result.code != 0:
        failed += 1
        checks = [check for check in result.info.get("checks", []) if not check["passed"]]
        print(job["model"]["name"], job["tissue"], checks or result.info)
if np.median(tolerances) > 1e-3:
    finish(False, f"the differences have a tolerance of {np.median(tolerances):.2g}")
finish(failed == 0, f"verify failed {failed} of {len(jobs)} plain sheets")
