"""Times with 2.1 ms of noise and durations with 4 ms, and one `tau_close` for the whole sheet. Its
90% interval must be as wide as least squares say. In the control, the times have 0.05 ms of noise;
they say nothing of `tau_close` either way."""

import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet, some
from cases.fits.common import main

NOISE, POINTS = 4.0, 250


def findings(cluster):
    tissue, dice = sheet(31, 11, duration=330.0), np.random.default_rng(0)
    beat = {"stimulus": [pace(0, 2.5, 0, pinned=True)]}
    true, longer = (
        cluster.run(tissue.truth([beat | {"repolarisation": True}], tau_close=tau))
        for tau in (135, 136)
    )
    cells = some(tissue.place[..., 0] > 3, POINTS, dice)
    slopes = (longer.apd(0) - true.apd(0))[tuple(cells.T)]
    of_times = 0.05 if CONTROL else 2.1
    beat["observed_apd"] = tissue.rows(cells, true.apd(0), NOISE, dice)
    beat["observed"] = tissue.rows(cells, true.activation(0), of_times, dice)
    beat["repolarisation_weight"] = (of_times / NOISE) ** 2
    job = tissue.fit(
        [beat], {"tau_close": [100, 160]}, regions=tissue.mask.astype(int), error_bars=120
    )
    fit = cluster.run(job)
    half = np.mean(fit["tau_close_high"] - fit["tau_close_low"]) / 2
    due = 1.645 * fit.info["beats"][0]["repolarisation_rms"] / np.linalg.norm(slopes)
    yield (
        0.85 < half / due < 1.25,
        f"tau_close is {fit['tau_close'].mean():.2f} +- {half:.3f} ms, which is {half / due:.2f} "
        "of the "
        f"true 90% interval: {fit.info['verdict']!r}",
    )


main(findings)
