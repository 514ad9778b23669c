"""A fit's velocity_t must be the speed of its fitted tissue, whatever the first guess was.

The truth is 0.6 m/s along uniform fibres at 45 degrees, and 0.2 m/s across. The control starts
there."""

import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    shape, h = (40, 40, 1), 0.4
    stimuli = [pace(x, y, radius=2) for x, y in ((1, 1), (14.6, 1))]
    job = sheet(
        shape, h, {"velocity_l": 0.6, "velocity_t": 0.2, "fibres": [1, 1, 0]}, stimuli, 135, 0.04
    )
    truth = cluster.run(job)
    times = [noisy(truth.activation(beat), 0.05, beat) for beat in (0, 1)]
    bounds = {"velocity_l": [0.1, 0.7], "velocity_t": [0.1, 0.5]}
    for along, across in (0.6, 0.2), (0.4, 0.4):
        guess = {"velocity_l": along, "velocity_t": across}
        found = cluster.run(
            fit(job, times, guess, parameters=list(bounds), bounds=bounds, iterations=25)
        )
        speed, sigma = np.median(found["velocity_t"]), np.median(found["sigma_t"])
        yield (
            abs(speed / 0.2 - 1) < 0.03,
            f"from {along} and {across} m/s: sigma_t {sigma:.4f}, velocity_t {speed:.4f} (true "
            f"0.2)",
        )


main(findings)
