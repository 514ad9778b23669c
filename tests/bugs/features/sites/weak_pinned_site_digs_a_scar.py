"""A beat has two pinned sites. The small one captures in the guess, but would not in the true,
faster tissue at the job's amplitude. Either the field is right, or the verdict names a weak site.
The control gives that site its true amplitude, and must be right and "Converged"."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    def beat(amplitude):
        small = pace(12, 10, radius=0.6, amplitude=amplitude, pinned=True)
        return [{"stimulus": [pace(3, 3, radius=2, pinned=True), small]}]

    job = sheet((48, 48, 1), 0.4, {"sigma_l": 0.4, "sigma_t": 0.4}, [], 80, dt=0.04)
    seen = noisy(cluster.run(job.replace(beat=beat(1.5))).activation(), 0.5)
    job, guess = job.replace(beat=beat(1.5 if CONTROL else 0.5)), {"sigma_l": 0.15, "sigma_t": 0.15}
    result = cluster.run(fit(job, [seen], guess, bounds={"scale": [0.2, 3]}))
    field, converged = result["sigma_l"] / 0.4, first_words(result) == "Converged"
    false = np.abs(field - 1) > 0.2
    named = not CONTROL and not converged and "weak" in result.info["verdict"]
    yield (
        named or (false.mean() < 0.01 and converged),
        f"{false.mean():.0%} of uniform tissue is over 20% off, down to {field.min():.2f} of the "
        f"truth, and {np.mean(false & (result['trust'] > 0.5)):.0%} is so and trusted: "
        f"{result.info['verdict']!r}",
    )


main(findings)
