"""A mirrored map. The fit moves the given site by over four radii, and finds the scar on the
wrong side.

It holds if the field is right, or if the verdict is not "Converged" and speaks of the site, and
the false cells have a trust of 0. A note or a refusal is no fix. The same map, not mirrored,
must still be right, trusted and "Converged"."""

import re

import adhex
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    shape, h, site = (56, 48, 1), 0.3, (5, 3)
    x, y, _ = h * np.indices(shape)
    scale = np.where(np.hypot(x - 12, y - 9) < 2.5, 0.3, 1)
    job = sheet(shape, h, {"sigma_l": 0.35 * scale, "sigma_t": 0.14 * scale}, [pace(*site)], 130)
    times = noisy(cluster.run(job).activation(), 0.2)
    guess = {"sigma_l": 0.35, "sigma_t": 0.14}

    def false_cells(result):
        return ~(np.abs(np.log(result["sigma_l"] / (0.35 * scale))) < np.log(1.5))

    control = cluster.run(fit(job, [times], guess, iterations=100))
    verdict, false, trusted = (
        control.info["verdict"],
        false_cells(control),
        np.mean(control["trust"] >= 0.5),
    )
    yield (
        verdict.startswith("Converged") and false.mean() < 0.03 and trusted > 0.9,
        (
            f"control: {false.mean():.0%} of the cells are false, {trusted:.0%} are trusted, "
            f'"{verdict[:9]}"'
        ),
    )
    try:
        found = cluster.run(fit(job, [times[::-1]], guess, iterations=100))
    except adhex.BadInputError as error:
        yield False, f"refused, {error}"
        return
    verdict, false = found.info["verdict"], false_cells(found)
    moved = max(
        (np.hypot(*np.subtract(source["center"][:2], site)) for source in found.sources()),
        default=0,
    )
    right = false.mean() < 0.03 and moved < 1
    warned = not verdict.startswith("Converged") and re.search("site|stimul|source|mirror", verdict)
    trust = found["trust"][false].max(initial=0)
    in_scar = np.median(found["sigma_l"][scale < 1]) / 0.35
    yield (
        bool(right or (warned and trust == 0)),
        (
            f"mirrored: the site moved {moved:.1f} mm, the true scar reads {in_scar:.2f} (true "
            f"0.3), "
            f"{false.mean():.0%} of the cells are false, with a trust of up to {trust:.2f}, "
            f'"{verdict}"'
        ),
    )


main(findings)
