"""Two beats have one guess for their site, and a fit finds each. A pinned fit continues it with the
first beat's centre corrected. The second beat is unchanged, and must keep its site. In the control
the two guesses differ by 0.001 mm."""

from cases.fits.common import fit, main, noisy, pace, sheet
from cases.readers.kit import CONTROL

NAMES = ["sigma_l", "sigma_t"]
TRUE = [pace(3.7, 4), pace(5.3, 4)]
GIVEN = [pace(4.501 if CONTROL else 4.5, 4), pace(4.5, 4)]


def findings(cluster):
    tissue = dict.fromkeys(NAMES, 0.3)
    truth = cluster.run(sheet((36, 32, 1), 0.25, tissue, TRUE, 60, 0.04))
    seen = [noisy(truth.activation(beat), 0.05, beat) for beat in range(2)]
    job = sheet((36, 32, 1), 0.25, tissue, GIVEN, 60, 0.04)
    job = fit(job, seen, dict.fromkeys(NAMES, 0.25), iterations=8)
    first = cluster.run(job)
    beats = [job.keys["beat"][0] | {"stimulus": [TRUE[0]]}, job.keys["beat"][1]]
    again = job.replace(beat=beats, fit={"continue_from": first, "pinned": True, "iterations": 1})
    second = cluster.run(again)
    before, after = first.info["misfit"], second.info["misfit"]
    yield after < 0.1, f"a misfit of {after:.4f} after {before:.4f}"


main(findings)
