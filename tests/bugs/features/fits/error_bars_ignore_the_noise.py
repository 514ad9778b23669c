"""Four regions, eight electrodes, the right model and white noise, which `fit.noise` states.

The 90% intervals must hold the truth in three cases of four at least, over 24 draws of the noise.
They must not be over three times as wide as that needs.
"""

import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    shape, h = (24, 24, 1), 0.4
    x, y, _ = h * np.indices(shape)
    regions = (x > 4.6).astype(int) + 2 * (y > 4.6)
    truth = 0.35 * np.array([1, 0.7, 1.1, 0.6])[regions]
    job = sheet(shape, h, {"sigma_l": truth, "sigma_t": truth}, [pace(0, 0)], 48, 0.08)
    times = cluster.run(job).activation()
    cells = np.array(
        [
            [8, 3, 0],
            [3, 9, 0],
            [22, 2, 0],
            [2, 22, 0],
            [22, 22, 0],
            [15, 15, 0],
            [17, 7, 0],
            [7, 17, 0],
        ]
    )
    jobs = []
    for seed in range(24):
        table = np.column_stack([h * cells, noisy(times[tuple(cells.T)], 0.2, seed)])
        keys = {
            "regions": regions,
            "noise": 0.2,
            "error_bars": True,
            "pinned": True,
            "bounds": {"scale": [0.2, 2]},
        }
        jobs.append(cluster.submit(fit(job, [table], {"sigma_l": 0.35, "sigma_t": 0.35}, **keys)))
    results = [future.result() for future in jobs]
    held = np.mean(
        [(found["sigma_l_low"] <= truth) & (truth <= found["sigma_l_high"]) for found in results]
    )
    half = np.median(
        [np.log(found["sigma_l_high"] / found["sigma_l_low"]) / 2 for found in results]
    )
    needed = np.median(
        np.percentile([abs(np.log(found["sigma_l"] / truth)) for found in results], 90, axis=0)
    )
    yield (
        held >= 0.75 and half < 3 * needed,
        f"the intervals hold {held:.2f} of the truths; their half width is {half:.3f}, and 90% "
        f"needs {needed:.3f}",
    )


main(findings)
