"""In a uniform sheet, the second site is given with half its true radius and a lower amplitude.
The fit slows the tissue around it by a quarter. It must name the site as too weak, as it did
before lingering had a floor, or not trust those cells. The control gives the true site."""

import numpy as np
from cases.clinic.kit import CONTROL, pace
from cases.fits.common import main

SIGMA = 1.2
SHEET = {
    "accept": ["units", "coarse-grid"],
    "grid": {"shape": [44, 40, 1], "spacing": 0.5},
    "time": {"duration": 60},
    "tissue": {"sigma_l": SIGMA, "sigma_t": SIGMA},
}
FIT = {"kind": "fit", "fit": {"parameters": ["scale"], "bounds": {"scale": [0.2, 2]}}}
STRONG = {"radius": 2.2, "amplitude": 1}


def findings(cluster):
    first, second = pace(3, 3, 0, pinned=False, **STRONG), pace(18, 16, 0, start=6, **STRONG)
    truth = SHEET | {"kind": "forward", "beat": [{"stimulus": [first, second]}]}
    times = cluster.run(truth).activation(0)
    dice = np.random.default_rng(0)
    cells = np.unravel_index(dice.choice(times.size, 400, replace=False), times.shape)
    rows = np.column_stack([0.5 * np.transpose(cells), dice.normal(times[cells], 0.3)])
    given = second | {"pinned": False} | ({} if CONTROL else {"radius": 1.1, "amplitude": 0.65})
    fit = cluster.run(SHEET | FIT | {"beat": [{"stimulus": [first, given], "electrodes": rows}]})
    scale, said = fit["sigma_l"] / SIGMA, fit.info["verdict"]
    wrong = (scale < 0.8) & (fit["trust"] > 0.5)
    yield (
        "too weak" in said or not wrong.any(),
        f"{wrong.sum()} trusted cells are over 20% too low, and the least scale is "
        f"{scale.min():.2f}: {said[:50]}",
    )


main(findings)
