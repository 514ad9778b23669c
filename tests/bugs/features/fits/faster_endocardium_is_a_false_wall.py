"""The tutorial's ventricle conducts 1.5 times the guess inside and 0.7 times outside, and has 500
electrodes. Its mask is the true one, so no front goes on beyond a wall. The fit must not say so,
nor lose all its trust. In the control the wall is uniform."""

import numpy as np
from cases.clinic.kit import CONTROL, pace, some, ventricle
from cases.fits.common import log_error, main


def findings(cluster):
    heart = ventricle(duration=70)
    beat = {"stimulus": [pace(0, 0, -16, radius=3)]}
    truth = 1.1 + (0 if CONTROL else 0.8) * (0.5 - heart.depth.clip(0, 1))
    times = cluster.run(heart.truth([beat], truth)).activation()
    for seed in range(6):
        dice = np.random.default_rng(seed)
        seen = {"observed": heart.rows(some(heart.mask, 500, dice), times, 0.3, dice)}
        result = cluster.run(heart.fit([beat | seen], {"scale": [0.2, 2]}))
        verdict, trusted = result.info["verdict"], np.mean(result["trust"][heart.mask] > 0.5)
        error = log_error(heart.scale_of(result), truth)
        told = f"{error:.0%} off, {trusted:.0%} trusted, {verdict.split(':')[0]}"
        yield "don't speed up" not in verdict and trusted > 0.3, told


main(findings)
