"""A plane front along the fibres says nothing of sigma_t, so `trust_sigma_t` must be low.

That must also hold for a short fit, and for one that continues a converged fit. `sigma_l` is seen
in all of them.
"""

import numpy as np
from cases.fits.common import fit, main, noisy, sheet


def findings(cluster):
    edge = {"lo": [0, 0, 0], "hi": [1.2, 20, 0], "duration": 2, "amplitude": 0.5}
    job = sheet((48, 40, 1), 0.25, {"sigma_l": 0.3, "sigma_t": 0.05}, [edge], 60)
    bounds = {"sigma_l": [0.03, 0.5], "sigma_t": [0.03, 0.5]}
    times = [noisy(cluster.run(job).activation(), 0.1)]
    whole = fit(
        job, times, {"sigma_l": 0.2, "sigma_t": 0.15}, parameters=list(bounds), bounds=bounds
    )
    first = cluster.run(whole)
    for what, found in (
        ("control", first),
        ("continued", cluster.run(whole.replace(fit={"continue_from": first}))),
        ("3 iterations", cluster.run(whole.replace(fit={"iterations": 3}))),
    ):
        trust, value = np.median(found["trust_sigma_t"]), np.median(found["sigma_t"])
        seen = np.median(found["trust_sigma_l"])
        yield (
            trust < 0.3 < seen,
            f"{what}: trust {seen:.2f} in sigma_l and {trust:.2f} in sigma_t = {value:.3f} (true "
            f'0.05), "{found.info["verdict"][:9]}"',
        )


main(findings)
