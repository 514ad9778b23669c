"""Four regions lie in a row, with electrodes in the first and the last. The two between are only
crossed, so their trust must be about 0.5 at most, and not "fixed by the data". Nor may a
receiver, with no recording, raise the trust of that tissue in a fit without regions. The control
has electrodes in all four."""

import numpy as np
from cases.fits.common import electrodes, fit, log_error, main, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    shape, h = (112, 16, 1), 0.25
    labels = np.digitize(h * np.indices(shape)[0], [8, 14, 20])
    edge = {"lo": [0, 0, 0], "hi": [1, 4, 0], "duration": 2, "amplitude": 0.5}

    def job_of(*values):
        sigma = np.choose(labels, values)
        return sheet(shape, h, {"sigma_l": sigma, "sigma_t": 0.4 * sigma}, [edge], 110)

    truth = (0.3, 0.3, 0.09, 0.3)
    job = job_of(*truth)
    times = cluster.run(job).activation(0)
    for seed in 0, 1, 2:
        rows = electrodes(times, h, 300, 0.2, seed)
        rows = rows if CONTROL else rows[(rows[:, 0] < 6) | (rows[:, 0] > 22)]
        result = cluster.run(
            fit(job, [rows], {"sigma_l": 0.3, "sigma_t": 0.12}, regions=labels, noise=0.2)
        )
        for region in 1, 2:
            value, trust = (
                float(result[name][labels == region].mean()) for name in ("sigma_l", "trust")
            )
            right = abs(value / truth[region] - 1) < 0.2
            yield (
                trust < 0.6 or right,
                f"{value:.3f} S/m for {truth[region]} at a trust of {trust:.2f}",
            )
    plain = fit(job, [rows], {"sigma_l": 0.3, "sigma_t": 0.12}, noise=0.2)
    probed = plain.replace(beat=[plain.keys["beat"][0] | {"receivers": [[3, 2, 0]]}])
    result, between = cluster.run(probed), (labels == 1) | (labels == 2)
    trust, error = (
        np.median(result["trust"][between]),
        log_error(result["sigma_l"][between], np.choose(labels, truth)[between]),
    )
    yield (
        trust < 0.6 or error < 0.3,
        f"with a receiver and no regions, an error of {error:.2f} at a trust of {trust:.2f}",
    )


main(findings)
