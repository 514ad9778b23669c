"""No step of a fit loses a front. Here the second of two sites fires in the first guess, and is too
weak for the true tissue. It must still fire in the result, or the verdict must blame its strength.

The control gives that site the strength of the first."""

import os

import numpy as np
from cases.fits.common import electrodes, fit, main, pace, sheet


def findings(cluster):
    strong = {"radius": 2.2, "amplitude": 1}
    weak = strong if os.environ.get("ADHEX_CONTROL") else {"radius": 1.1, "amplitude": 0.35}
    first = pace(3, 3, **strong)
    job = sheet((44, 40, 1), 0.5, {"sigma_l": 1.2, "sigma_t": 1.2}, [first], 60, dt=0.02)
    truth = job.replace(
        accept="units", beat=[{"stimulus": [first, pace(18, 16, start=11, **strong)]}]
    )
    recorded = electrodes(cluster.run(truth).activation(), 0.5, 400, 0.3)
    second = pace(18, 16, start=10, **weak)
    job = job.replace(beat=[{"stimulus": [first, second]}])
    job = fit(job, [recorded], {"sigma_l": 0.3, "sigma_t": 0.3}, bounds={"scale": [0.3, 8]})
    found = cluster.run(job)

    def reach(stimulus, earlier):
        beats, table = [{"stimulus": [stimulus]}], {"continue_from": earlier}
        alone = job.replace(kind="forward", accept="all", beat=beats, fit=table)
        return np.isfinite(cluster.run(alone).activation()).mean()

    before, after = reach(second, None), reach(found.sources()[1], found)
    assert before > 0.5
    yield (
        after > 0.5 or "stronger" in found.info["verdict"],
        f"alone, it activates {before:.0%} of the guess and {after:.0%} of the fitted tissue",
    )


main(findings)
