"""A default fit digs a false scar where two fronts meet, says "Converged", and trusts the scar
fully.

Trigger: a smooth slab is paced at two sites, and every cell is recorded with plain noise. One front
runs 55 mm along the fibres, and meets one that has run 28 mm across them. The model, the fibres and
the sites are the true ones. Right: the field has no such scar, or the verdict is not "Converged",
or the scar has no trust. The control puts the two sites opposite each other, so that the fronts
meet on the same line on any grid."""

import sys

import numpy as np
from cases.fullsize.kit import SPACING, false_scar

x, y, _ = SPACING * np.indices((576, 256, 16))
truth = 1 + 0.25 * np.sin(2 * np.pi * (x / 17 + 0.1)) * np.sin(2 * np.pi * (y / 15 + 0.3))
sites = [(36, 28), (36, 3)] if "control" in sys.argv else [(3, 28), (40, 3)]
sys.exit(
    false_scar(
        "fullsize-1", truth, [1, 0, 0], [[*site, 0.9375] for site in sites], steps=6400, noise=0.7
    )
)
