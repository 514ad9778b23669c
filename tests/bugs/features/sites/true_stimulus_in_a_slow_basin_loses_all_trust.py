"""A sheet is truly slowest at a site, and gets faster over 8 mm. The fit has the very stimuli that
made the map and finds the field, so it must trust it. The control paces, in the truth and in the
fit, with a stimulus that would capture the fast tissue too."""

import sys

import adhex
import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import fit, log_error, noisy, pace, sheet


def finding(cluster):
    x, y, _ = 0.4 * np.indices((48, 48, 1))
    sigma = np.minimum(0.16 + 0.03 * np.hypot(x - 12, y - 10), 0.4)
    small = pace(12, 10, radius=0.6, amplitude=1.5 if CONTROL else 0.35, pinned=True)
    job = sheet(x.shape, 0.4, {"sigma_l": sigma, "sigma_t": sigma}, [], 90, dt=0.04)
    job = job.replace(beat=[{"stimulus": [pace(3, 3, radius=2, pinned=True), small]}])
    seen, guess = noisy(cluster.run(job).activation(), 0.5), {"sigma_l": 0.15, "sigma_t": 0.15}
    result = cluster.run(fit(job, [seen], guess, bounds={"scale": [0.2, 3]}, iterations=150))
    trust = np.median(result["trust"])
    said = (
        f"the field is {log_error(result['sigma_l'], sigma):.0%} off, and "
        f"{result['sigma_l'][30, 25, 0]:.2f} at the site for a true 0.16 and a guess of 0.15; the "
        f"median trust is {trust:.2f}: {result.info['verdict']!r}"
    )
    return first_words(result) == "Converged" and trust > 0.5, said


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-4 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
