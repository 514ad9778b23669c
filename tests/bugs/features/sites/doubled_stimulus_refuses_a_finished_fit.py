"""A sheet with a scar is paced by a fine electrode, and the fit has that very stimulus.

The search converges. The trial of the sites then doubles the stimulus, which blows the simulation
up. The job itself is sound, so it must give its result. The control has a lower amplitude.
"""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL
from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    x, y, _ = 0.4 * np.indices((40, 40, 1))
    sigma = np.where(np.hypot(x - 10.5, y - 8) < 3, 0.15, 0.4)
    site = pace(6, 8, radius=0.3, amplitude=10 if CONTROL else 12, pinned=True)
    job = sheet(x.shape, 0.4, {"sigma_l": sigma, "sigma_t": sigma}, [site], 50)
    job = job.replace(time={"dt": None, "steps": None, "duration": 50})
    times, guess = cluster.run(job).activation(), {"sigma_l": 0.35, "sigma_t": 0.35}
    for seed in range(3):
        keys = fit(job, [noisy(times, 0.3, seed)], guess, bounds={"scale": [0.2, 1.3]})
        try:
            yield True, cluster.run(keys).info["verdict"]
        except adhex.RefusedError as error:
            yield False, str(error)


main(findings)
