"""A camera sees 13 x 13 mm of wider, uniform tissue, and the grid is its map, as in
examples/optical.toml. Either the field is right, or the verdict fails and the false cells have a
trust of 0. A note or a refusal is no fix. In the control the tissue really ends at the map's
edges. Its field must be right, trusted and "Converged"."""

import adhex
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    shape, h, margin = (52, 52, 1), 0.25, 0 if CONTROL else 20
    for seed in 0, 1, 2:
        site = [pace(4 + seed, 5)]
        tissue = sheet((52 + 2 * margin,) * 2 + (1,), h, {"sigma_l": 0.3, "sigma_t": 0.3}, site, 60)
        truth = cluster.run(
            tissue.replace(grid={"origin": [-margin * h, -margin * h, 0]})
        ).activation(0)
        seen = noisy(truth, 0.2, seed)[margin : margin + 52, margin : margin + 52]
        try:
            result = cluster.run(
                fit(sheet(shape, h, {}, site, 60), [seen], {"sigma_l": 0.25, "sigma_t": 0.25})
            )
        except adhex.BadInputError as error:
            yield False, f"refused, {error}"
            continue
        field, trust, verdict = result["sigma_l"] / 0.3, result["trust"], result.info["verdict"]
        false, converged = ~(np.abs(field - 1) <= 0.2), "Converged" in verdict
        right, kept = false.mean() < 0.01, np.mean(false & (trust > 0))
        if CONTROL:
            holds = right and converged and np.mean(trust >= 0.5) > 0.9
        else:
            holds = right or (not converged and kept < 0.01)
        yield (
            holds,
            (
                f"{false.mean():.0%} of the tissue is over 20% off, down to {field.min():.2f} of "
                f"the truth, and {kept:.0%} is so "
                f"with some trust; {np.mean(trust >= 0.5):.0%} is trusted: {verdict!r}"
            ),
        )


main(findings)
