"""Electrodes with 0.3 ms of noise cover 13 x 13 mm of wider, uniform tissue. If the fit says
"Converged", under 3% of the cells may be over 20% off and trusted. In the control the tissue really
ends at the grid's edges, and the fit must say "Converged"."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import electrodes, fit, main, pace, sheet

CELLS, H, MARGIN = 52, 0.25, 0 if CONTROL else 20


def findings(cluster):
    site, wide = [pace(4, 5)], CELLS + 2 * MARGIN
    tissue = sheet((wide, wide, 1), H, {"sigma_l": 0.3, "sigma_t": 0.3}, site, 45)
    times = cluster.run(tissue.replace(grid={"origin": [-MARGIN * H, -MARGIN * H, 0]})).activation(
        0
    )
    times = times[MARGIN : MARGIN + CELLS, MARGIN : MARGIN + CELLS]
    for count, seed in (100, 1), (64, 0):
        seen, guess = electrodes(times, H, count, 0.3, seed), {"sigma_l": 0.25, "sigma_t": 0.25}
        result = cluster.run(fit(sheet(times.shape, H, {}, site, 45), [seen], guess))
        field, converged = result["sigma_l"] / 0.3, first_words(result) == "Converged"
        false = np.abs(field - 1) > 0.2
        kept = np.mean(false & (result["trust"] > 0.5))
        yield (
            kept < 0.03 if converged else not CONTROL,
            f"from {count} electrodes, {false.mean():.0%} of the tissue is over 20% off, down to "
            f"{field.min():.2f} of the truth, and {kept:.0%} is so and trusted: "
            f"{first_words(result)}",
        )


main(findings)
