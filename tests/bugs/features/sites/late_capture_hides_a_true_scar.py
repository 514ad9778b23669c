"""A beat's second site lies in a slow patch, and the fit has the very stimuli that made the times.
Either it finds the patch, or it does not say "Converged". In the control that stimulus, in the
truth and in the fit, would also capture healthy tissue at once."""

import sys

import adhex
import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import electrodes, fit, pace, sheet


def finding(cluster):
    x, y, _ = 0.4 * np.indices((48, 48, 1))
    guess, holds, texts = {"sigma_l": 0.15, "sigma_t": 0.15}, True, []
    for place in (17.6, 6), (12, 10):
        apart = np.hypot(x - place[0], y - place[1])
        sigma = np.where(apart < 3, 0.16, 0.4)
        small = pace(*place, radius=0.6, amplitude=1.5 if CONTROL else 0.45, pinned=True)
        job = sheet(x.shape, 0.4, {"sigma_l": sigma, "sigma_t": sigma}, [], 90, dt=0.04)
        job = job.replace(beat=[{"stimulus": [pace(3, 3, radius=2, pinned=True), small]}])
        seen = electrodes(cluster.run(job).activation(), 0.4, 300, 1)
        result = cluster.run(fit(job, [seen], guess, bounds={"scale": [0.2, 3]}, iterations=150))
        field = np.median((result["sigma_l"] / sigma)[apart < 2])
        holds &= field < 1.5 or first_words(result) != "Converged"
        texts.append(
            f"within 2 mm of the site the field is {field:.2f} times its truth, at trust "
            f"{np.median(result['trust'][apart < 2]):.2f}: {first_words(result)}"
        )
    return holds, "; ".join(texts)


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-3 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
