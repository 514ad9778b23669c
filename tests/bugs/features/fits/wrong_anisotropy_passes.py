"""Tissue with a ratio of 2.2 is fitted as isotropic. A fit that says "Converged" and trusts over 3%
of false cells must say that it rests on the given fibres. The control's tissue is isotropic."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import electrodes, fit, main, pace, sheet

ROOT = 1 if CONTROL else np.sqrt(2.2)
TRUTH = {"sigma_l": 0.45 * ROOT, "sigma_t": 0.45 / ROOT, "fibres": [1, -1, 0]}


def findings(cluster):
    for sites, count, noise in ([(2, 2)], 100, 0.3), ([(2, 2), (16, 8)], 30, 0.3):
        job = sheet(
            (38, 38, 1), 0.5, TRUTH, [pace(*at, radius=2, amplitude=0.9) for at in sites], 90
        )
        truth = cluster.run(job)
        seen = [electrodes(truth.activation(n), 0.5, count, noise, n) for n in range(len(sites))]
        result = cluster.run(fit(job, seen, {"sigma_l": 0.45, "sigma_t": 0.45}))
        kept = np.mean((abs(result["sigma_l"] / 0.45 - 1) > 0.2) & (result["trust"] > 0.5))
        says_so = "rests on the given fibres" in result.info["verdict"]
        yield (
            kept < 0.03 or says_so or first_words(result) != "Converged",
            f"from {len(sites)} sites, {kept:.0%} is false and trusted: {first_words(result)}",
        )


main(findings)
