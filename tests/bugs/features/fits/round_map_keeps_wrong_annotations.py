"""Two maps of uniform tissue have a round field of view, with 10,700 pixels each. One pixel in 200
is annotated 15 ms late, and so are two at the view's edge. All must be set aside, and the field
must be within 10% of the truth. The control has the same wrong pixels, in a view that is half a
pixel wider."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import fit, main, noisy, pace, sheet, with_table

SHAPE = (160, 160, 1)


def findings(cluster):
    job = sheet(SHAPE, 0.25, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(17, 18), pace(23, 21)], 55)
    truth = cluster.run(job)
    i, j, _ = np.indices(SHAPE)
    distance = np.hypot(i - 79.5, j - 79.5)
    view = distance <= (59 if CONTROL else 58.5)
    wrong = (np.random.default_rng(0).random(SHAPE) < 0.005) & (distance < 55)
    wrong[39, 39] = wrong[121, 120] = True
    maps = [np.where(view, noisy(truth.activation(b), 0.1, b) + 15 * wrong, np.nan) for b in (0, 1)]
    result, rows = with_table(cluster, fit(job, maps, {"sigma_l": 0.25, "sigma_t": 0.25}))
    kept = sum(row["role"] == "fitted" and wrong[int(row["i"]), int(row["j"]), 0] for row in rows)
    field = (result["sigma_l"] / 0.3)[view]
    false = np.abs(field - 1) > 0.1
    yield (
        kept == 0 and not false.any(),
        f"{kept} of {wrong.sum()} wrong pixels are fitted; the tissue in view is {field.min():.2f} "
        f"to {field.max():.2f} of the truth, with {false.sum()} cells over 10% off, "
        f"{np.sum(false & (result['trust'][view] > 0.5))} of them trusted: {first_words(result)}",
    )


main(findings)
