"""Junk times are weighted out: all but 8% of a map at 1e-9, or a quarter of it at 1e-4. The fit
must find the one true site, and the tissue to 25%. In the control those weights are 0."""

import adhex
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL

NAMES = ["sigma_l", "sigma_t"]
X, _, _ = 0.25 * np.indices((64, 64, 1))


def findings(cluster):
    truth = sheet(X.shape, 0.25, dict.fromkeys(NAMES, 0.3), [pace(4, 4)], 60)
    times = noisy(cluster.run(truth).activation(), 0.1)
    junk = np.random.default_rng(1).uniform(0, 40, X.shape)
    for bad, weight in (np.random.default_rng(0).random(X.shape) < 0.92, 1e-9), (X > 11.9, 1e-4):
        what = f"{bad.mean():.0%} at {weight:g}"
        weights = np.where(bad, 0 if CONTROL else weight, 1)
        job = fit(truth, [times], dict.fromkeys(NAMES, 0.25))
        job = job.replace(beat=[{"observed": np.where(bad, junk, times), "weights": weights}])
        try:
            result = cluster.run(job)
        except adhex.Error as error:
            yield False, f"{what} is refused: {str(error)[:80]}"
            continue
        field, sites = result["sigma_l"] / 0.3, len(result.sources(0))
        yield (
            sites == 1 and abs(np.log(field)).max() < 0.25,
            f"{what}: {sites} sites, {field.min():.2f} to {field.max():.2f} of the truth, "
            f'"{result.info["verdict"][:40]}"',
        )


main(findings)
