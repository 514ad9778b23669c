"""Half of a sheet is truly slow, and is paced there by the very stimulus that made the map. The
fit finds the field, so it must say "Converged" and trust it. The control paces, in the truth and
in the fit, with a stimulus that would capture the fast half too."""

import sys

import adhex
import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import fit, log_error, noisy, pace, sheet


def finding(cluster):
    sigma = np.where(0.4 * np.indices((48, 48, 1))[0] < 9, 0.4, 1.0)
    site = pace(4.8, 9.2, radius=1, amplitude=1.5 if CONTROL else 0.5, pinned=True)
    job = sheet(sigma.shape, 0.4, {"sigma_l": sigma, "sigma_t": sigma}, [site], 80, dt=0.025)
    seen = noisy(cluster.run(job).activation(), 0.3)
    guess = {"sigma_l": 0.4, "sigma_t": 0.4}
    result = cluster.run(fit(job, [seen], guess, bounds={"scale": [0.3, 3.2]}))
    trust = np.median(result["trust"])
    said = (
        f"the field is {log_error(result['sigma_l'], sigma):.0%} off, and "
        f"{result['sigma_l'][12, 23, 0]:.2f} at the site for a true 0.40; the median trust is "
        f"{trust:.2f}: {result.info['verdict']!r}"
    )
    return first_words(result) == "Converged" and trust > 0.5, said


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"pulls-2 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
