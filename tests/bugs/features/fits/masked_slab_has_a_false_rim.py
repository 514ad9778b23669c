"""A window of 11 x 11 mm is cut from a wider, uniform slab of three cells. Its mask takes out one
corner. Either the field is right, or the verdict fails and the false cells have no trust. The
control has no mask."""

import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    site, shape = [pace(4, 5)], (44, 44, 3)
    tissue = sheet((84, 84, 3), 0.25, {"sigma_l": 0.3, "sigma_t": 0.3}, site, 40, 0.04)
    truth = cluster.run(tissue.replace(grid={"origin": [-5, -5, 0]})).activation(0)
    window = sheet(shape, 0.25, {}, site, 35, 0.04)
    if not CONTROL:
        mask = np.ones(shape, bool)
        mask[-2:, -2:] = False
        window = window.replace(grid={"mask": mask})
    seen, guess = noisy(truth, 0.2)[20:64, 20:64], {"sigma_l": 0.25, "sigma_t": 0.25}
    result = cluster.run(fit(window, [seen], guess, bounds={"scale": [0.1, 1.5]}))
    field, verdict = result["sigma_l"] / 0.3, result.info["verdict"]
    false = np.abs(field - 1) > 0.2
    kept = np.mean(false & (result["trust"] > 0.5))
    yield (
        false.mean() < 0.01 or (kept < 0.01 and "rim" in verdict),
        (
            f"{false.mean():.0%} of the tissue is over 20% off, down to {np.nanmin(field):.2f} of "
            f"the truth, and {kept:.0%} is so and trusted: {verdict[:70]!r}"
        ),
    )


main(findings)
