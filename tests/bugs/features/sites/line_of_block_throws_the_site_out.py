"""A uniform sheet has a line of block, cut out of the mask as the manual says. The site is given
rightly, 2 or 3 mm from a corner. The fit must keep it within 1 mm, and find the tissue to 10%.
The control has no line."""

import numpy as np
from cases.hints.kit import pace
from cases.models.own import CONTROL
from cases.numerics.jobs import finish, run

SHAPE = (96, 96, 1)
X, Y, _ = np.indices(SHAPE) * 0.25
said, wrong = [], 0
for site, x, lo, hi in (2, 6, 0, 20), (3, 5, 0, 16), (2, 6, 3, 12):
    mask = CONTROL | ~((abs(X - x - 0.125) < 0.25) & (lo <= Y) & (hi >= Y))
    forward = {
        "kind": "forward",
        "grid": {"mask": mask, "spacing": 0.25},
        "time": {"dt": 0.05, "steps": 2400},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
        "beat": [{"stimulus": [pace(site, site)]}],
    }
    seen = run(forward).arrays["activation_0"] + np.random.default_rng(0).normal(0, 0.2, SHAPE)
    fitted = run(
        forward
        | {
            "kind": "fit",
            "tissue": {"sigma_l": 0.25, "sigma_t": 0.25},
            "beat": [forward["beat"][0] | {"observed": seen}],
            "fit": {"parameters": ["scale"], "bounds": {"scale": [0.1, 3]}, "iterations": 30},
        },
        "--threads",
        "2",
    )
    field = fitted.arrays["sigma_l"] / 0.3
    moved = np.linalg.norm(
        np.subtract(fitted.info["beats"][0]["sources"][0]["center"], [site, site, 0])
    )
    wrong += moved > 1 or np.nanmax(abs(np.log(field))) > 0.1
    said.append(
        f"the site ends {moved:.2g} mm off, the field is {np.nanmin(field):.2f} to "
        f'{np.nanmax(field):.2f} of the truth, "{fitted.info["verdict"][:24]}"'
    )
finish(not wrong, "; ".join(said))
