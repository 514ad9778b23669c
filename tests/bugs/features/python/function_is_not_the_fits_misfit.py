"""At a default fit's field, a Python function must give that fit's misfit.

The function is made from the fit's job, whose site is true; then from a job that continues from
a fit whose site was 1.5 mm off. A refusal that names `pinned` holds too.
A fit whose sites are pinned must not be refused."""

import adhex
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    job = sheet((48, 40, 1), 0.25, {"sigma_l": 0.3, "sigma_t": 0.1}, [pace(2, 2)], 70)
    times = [noisy(cluster.run(job).activation(), 0.02)]
    for what, x, continued, keys in (
        ("control, pinned", 2, False, {"pinned": True}),
        ("true site", 2, False, {}),
        ("site 1.5 mm off, with continue_from", 3.5, True, {}),
    ):
        told = fit(
            job.replace(beat=[{"stimulus": [pace(x, 2)]}]),
            times,
            {"sigma_l": 0.24, "sigma_t": 0.08},
            **keys,
        )
        found = cluster.run(told)
        try:
            f = adhex.value_and_grad(
                told.replace(fit={"continue_from": found if continued else None}), cluster=cluster
            )
            ratio = f(np.stack([found["sigma_l"], found["sigma_t"]]))[0] / found.info["misfit"]
        except adhex.BadInputError as error:
            yield not keys and "pinned" in str(error), f"{what}: refused, {error}"
        else:
            yield (
                abs(ratio - 1) < 0.01,
                f"{what}: the function gives {ratio:.3g} times the fit's misfit",
            )


main(findings)
