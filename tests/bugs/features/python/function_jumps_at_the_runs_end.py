"""A fit's function, with `screen = false`, at a slow guess whose front the run's end cuts off. Its
value must not jump: over each 1% of conductivity it must change as its gradient says. The control
has a run that is long enough for the guess."""

import sys

import adhex
import numpy as np
from cases.caveats.kit import CONTROL
from cases.fits.common import electrodes, fit, pace, sheet


def finding(cluster):
    tissue = {"sigma_l": 0.4, "sigma_t": 0.4}
    site = pace(3, 3, radius=2, pinned=True)
    job = sheet((48, 48, 1), 0.4, tissue, [site], 80 if CONTROL else 50, dt=0.04)
    seen = electrodes(cluster.run(job).activation(), 0.4, 200, 0.3)
    job = fit(job, [seen], tissue, screen=False).replace(accept=["unreached-tissue"])
    function = adhex.value_and_grad(job, ["sigma_l", "sigma_t"], cluster)
    sigmas = np.linspace(0.19, 0.21, 11)
    values, gradients = zip(*(function(np.array([s, s])) for s in sigmas), strict=True)
    slopes = np.sum(gradients, axis=1)
    ratios = np.diff(values) / (np.diff(sigmas) * (slopes[1:] + slopes[:-1]) / 2)
    said = (
        f"the value changes by {ratios.min():.2f} to {ratios.max():.2f} times what its gradient "
        f"says, and {ratios.mean():.2f} times on average"
    )
    return np.abs(ratios - 1).max() < 0.1, said


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"pulls-1 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
