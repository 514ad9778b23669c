"""A mask cuts 11 x 11 mm out of a wider, uniform slab that lies at 45 degrees in its grid. Either
the field is right, or the verdict fails and the false cells lose their trust. In the control the
slab lies along the grid."""

import adhex
import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import fit, main, noisy, pace


def findings(cluster):
    angle, h = 0 if CONTROL else np.pi / 4, 0.3
    x, y, z = np.indices((64, 56, 56)) * h - np.reshape([9.45, 8.25, 8.25], (3, 1, 1, 1))
    along, across = y * np.cos(angle) + z * np.sin(angle), z * np.cos(angle) - y * np.sin(angle)
    slab = (abs(across) < 0.7) & (abs(along) < 9.5)
    window = slab & (abs(x) < 5.5) & (abs(along) < 5.5)
    job = adhex.Job(
        {
            "kind": "forward",
            "grid": {"mask": slab, "spacing": h},
            "time": {"duration": 40},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
            "beat": [{"stimulus": [pace(0, 0, center=[8, 8.25, 8.25])]}],
        }
    )
    seen = np.where(window, noisy(cluster.run(job).activation(0), 0.3), np.nan)
    guess = {"sigma_l": 0.25, "sigma_t": 0.25}
    result = cluster.run(fit(job.replace(grid={"mask": window}), [seen], guess))
    cells = np.isfinite(result["sigma_l"])
    field = result["sigma_l"][cells] / 0.3
    false = np.abs(field - 1) > 0.2
    kept = np.mean(false & (result["trust"][cells] > 0.5))
    yield (
        false.mean() < 0.01 or (first_words(result) != "Converged" and kept < 0.01),
        f"{false.mean():.0%} of the tissue is over 20% off, down to {field.min():.2f} of the "
        "truth, "
        f"and {kept:.0%} is so and trusted: {first_words(result)}",
    )


main(findings)
