"""A map of uniform tissue has an unreliable patch, 25 ms early, with weights of 1e-9. The beat
has no stimulus, so the fit finds its sites. It must find the one true site, and the tissue to
10%. In the control those weights are 0."""

import numpy as np
from cases.hints.kit import pace
from cases.models.own import CONTROL
from cases.numerics.jobs import finish, run

SHAPE = (64, 64, 1)
X, Y, _ = np.indices(SHAPE) * 0.25
forward = {
    "kind": "forward",
    "grid": {"shape": SHAPE, "spacing": 0.25},
    "time": {"dt": 0.05, "steps": 1200},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
    "beat": [{"stimulus": [pace(4, 4)]}],
}
times = run(forward).arrays["activation_0"]
said, wrong = [], 0
for seed, (x, y) in enumerate([(12, 11), (12, 4), (5, 12)]):
    patch = np.hypot(X - x, Y - y) < 2
    beat = {
        "observed": times + np.random.default_rng(seed).normal(0, 0.1, SHAPE) - 25 * patch,
        "weights": np.where(patch, 0 if CONTROL else 1e-9, 1),
    }
    fitted = run(
        forward
        | {
            "kind": "fit",
            "tissue": {"sigma_l": 0.25, "sigma_t": 0.25},
            "beat": [beat],
            "fit": {"parameters": ["scale"], "bounds": {"scale": [0.1, 3]}},
        }
    )
    field, sites = fitted.arrays["sigma_l"] / 0.3, len(fitted.info["beats"][0]["sources"])
    wrong += sites != 1 or abs(np.log(field)).max() > 0.1
    said.append(
        f"{sites} sites, a field of {field.min():.2f} to {field.max():.2f} of the truth, "
        f'"{fitted.info["verdict"][:60]}"'
    )
finish(not wrong, "; ".join(said))
