"""A stimulus of radius 1 mm paces the middle of a slow patch of radius 3 mm. The fit is given the
true stimulus and finds the true field, so it must not blame the stimulus. The control's patch has a
radius of 4 mm."""

import numpy as np
from cases.grain.kit import end, is_control, run

x, y, _ = 0.5 * np.indices((44, 40, 1))
truth = np.where(np.hypot(x - 10, y - 10) < (4 if is_control() else 3), 0.4, 1.2)
site = {"center": [10, 10, 0], "radius": 1, "duration": 2, "amplitude": 0.6}
beat = {"stimulus": [site | {"pinned": True}]}


def job(kind, sigma):
    return {
        "kind": kind,
        "accept": ["all"],
        "grid": {"shape": x.shape, "spacing": 0.5},
        "time": {"duration": 60, "dt": 0.02},
        "tissue": {"sigma_l": sigma, "sigma_t": sigma},
        "beat": [beat],
    }


beat["observed"] = np.random.default_rng(0).normal(run(job("forward", truth))["activation_0"], 0.3)
fit = run(job("fit", 0.4) | {"fit": {"parameters": ["scale"], "bounds": {"scale": [0.3, 8]}}})
off, trust = np.sqrt(np.mean(np.log(fit["sigma_l"] / truth) ** 2)), np.median(fit["trust"])
verdict = fit["info"]["verdict"]
end("too weak" in verdict, f"the field is {off:.1%} off, at trust {trust:.2f}: {verdict}")
