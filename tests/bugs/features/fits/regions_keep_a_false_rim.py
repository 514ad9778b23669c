"""A camera sees 13 x 13 mm of wider, uniform tissue, and the fit has 25 or 16 square regions.
Either the field is right, or the verdict fails and the false regions lose their trust, as in a fit
without regions. In the control the tissue really ends at the map's edges, and its field must be
right, trusted and "Converged"."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import electrodes, fit, main, noisy, pace, sheet

CELLS, H, MARGIN = 52, 0.25, 0 if CONTROL else 20


def findings(cluster):
    site, wide = [pace(4, 5)], CELLS + 2 * MARGIN
    tissue = sheet((wide, wide, 1), H, {"sigma_l": 0.3, "sigma_t": 0.3}, site, 45)
    times = cluster.run(tissue.replace(grid={"origin": [-MARGIN * H, -MARGIN * H, 0]})).activation(
        0
    )
    times = times[MARGIN : MARGIN + CELLS, MARGIN : MARGIN + CELLS]
    i, j, _ = np.indices(times.shape)
    recordings = (
        ("a map", 11, noisy(times, 0.5)),
        ("electrodes", 13, electrodes(times, H, 200, 0.3)),
    )
    for name, width, seen in recordings:
        regions = 1 + 5 * (i // width) + j // width
        guess = {"sigma_l": 0.25, "sigma_t": 0.25}
        result = cluster.run(
            fit(sheet(times.shape, H, {}, site, 45), [seen], guess, regions=regions)
        )
        field, trust = result["sigma_l"] / 0.3, result["trust"]
        false, converged = np.abs(field - 1) > 0.2, first_words(result) == "Converged"
        kept = np.mean(false & (trust > 0.5))
        if CONTROL:
            holds = not false.any() and converged and np.mean(trust > 0.5) > 0.9
        else:
            holds = not false.any() or (not converged and kept < 0.01)
        yield (
            holds,
            f"from {name}, {kept:.0%} of uniform tissue is over 20% off and trusted "
            f"({np.mean(false & (trust > 0.9)):.0%} above 0.9), down to {field.min():.2f} of the "
            f"truth: {first_words(result)}",
        )


main(findings)
