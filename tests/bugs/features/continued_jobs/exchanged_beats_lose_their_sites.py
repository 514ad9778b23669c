"""A fit has found the sites of two beats with two stimuli each. A pinned fit continues it with the
beats in the other order, and must begin at its misfit. The control keeps the order."""

from cases.fits.common import fit, main, noisy, pace, sheet
from cases.readers.kit import CONTROL

NAMES = ["sigma_l", "sigma_t"]
TRUE = [pace(2, 2), pace(7, 6)], [pace(2, 6), pace(7, 2)]
GIVEN = [pace(2.6, 2), pace(7, 5.4)], [pace(2.6, 6), pace(6.5, 2)]


def findings(cluster):
    job = sheet((36, 32, 1), 0.25, dict.fromkeys(NAMES, 0.3), [], 60, 0.04)
    truth = cluster.run(job.replace(beat=[{"stimulus": sites} for sites in TRUE]))
    seen = [noisy(truth.activation(beat), 0.05, beat) for beat in range(2)]
    job = job.replace(beat=[{"stimulus": sites} for sites in GIVEN])
    job = fit(job, seen, dict.fromkeys(NAMES, 0.25), iterations=8)
    first = cluster.run(job)
    beats = job.keys["beat"][:: 1 if CONTROL else -1]
    again = job.replace(beat=beats, fit={"continue_from": first, "pinned": True, "iterations": 1})
    before, after = first.info["misfit"], cluster.run(again).info["misfit"]
    yield after < 1.1 * before, f"a misfit of {after:.4f} after {before:.4f}"


main(findings)
