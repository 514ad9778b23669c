"""A vest of 252 electrodes, all 150 mm from a sheet, records an ECG with 5% of noise. fitting.md
says that an ECG gives a trust of at most 0.5. No cell that is off by a factor of 1.5 may have over
0.85. The control has nine electrodes."""

import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet
from cases.fits.common import main


def findings(cluster):
    dice = np.random.default_rng(0)
    tissue = sheet(41, 41, duration=70, trace_interval=1.0)
    ways = dice.normal(size=(9 if CONTROL else 252, 3))
    places = 150 * ways / np.linalg.norm(ways, axis=1, keepdims=True) + [10, 10, 0]
    tissue.keys["signals"] = {"positions": places}
    scar = tissue.within([13, 12, 0], 3)
    truth = np.where(scar, 0.4, 1.0)
    beat = {"stimulus": [pace(2, 2, 0, pinned=True)]}
    clean = cluster.run(tissue.truth([beat], truth)).signals()
    beat["observed_signals"] = dice.normal(clean, 0.05 * clean.std())
    result = cluster.run(tissue.fit([beat], {"scale": [0.2, 2]}, iterations=300))
    scale, trust = tissue.scale_of(result), result["trust"]
    wrong = np.sum((abs(np.log(scale / truth)) > np.log(1.5)) & (trust > 0.85))
    seen = f"{wrong} trusted cells are wrong; a scar of 0.4 is {scale[scar].mean():.2f}"
    yield wrong == 0, f"{seen}, at a trust of {trust[scar].mean():.2f}. {result.info['verdict']}"


main(findings)
