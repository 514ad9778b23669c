"""One stimulus is a region of three patches, as for the sites of a sinus beat. The smallest
captures in the guess, but would not in the true, faster tissue at the job's amplitude. Either the
field is right, or the verdict names a weak site. The control gives that patch on its own, which
paces the very same cells."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import electrodes, fit, main, noisy, sheet


def findings(cluster):
    x, y, _ = 0.5 * np.indices((44, 40, 1))
    large = np.minimum(np.hypot(x - 4, y - 4), np.hypot(x - 5, y - 15)) <= 2.6
    small = np.hypot(x - 18, y - 10) <= 0.8

    def beat(amplitude, *regions):
        return [
            {"stimulus": [{"region": r, "duration": 2, "amplitude": amplitude} for r in regions]}
        ]

    job = sheet(x.shape, 0.5, {"sigma_l": 0.6, "sigma_t": 0.6}, [], 70, dt=0.02)
    times = cluster.run(job.replace(beat=beat(1, large | small))).activation()
    job = job.replace(beat=beat(0.3, large, small) if CONTROL else beat(0.3, large | small))
    for name, seen in (
        ("a map", noisy(times, 0.5)),
        ("electrodes", electrodes(times, 0.5, 400, 0.5)),
    ):
        guess = {"sigma_l": 0.3, "sigma_t": 0.3}
        result = cluster.run(fit(job, [seen], guess, bounds={"scale": [0.3, 8]}))
        field = result["sigma_l"] / 0.6
        false = np.abs(field - 1) > 0.2
        yield (
            false.mean() < 0.02
            or (first_words(result) != "Converged" and "weak" in result.info["verdict"]),
            f"from {name}, {false.mean():.0%} of uniform tissue is over 20% off, down to "
            f"{field.min():.2f} of the truth, and {np.mean(false & (result['trust'] > 0.5)):.0%} "
            "is "
            f"so and trusted: {result.info['verdict']!r}",
        )


main(findings)
