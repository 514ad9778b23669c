"""Recorded durations must pass the verdict's checks, as times must: enough points, size and
annotations. The control records activation times with the same three faults."""

import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet, some
from cases.fits.common import main


def findings(cluster):
    tissue, dice = sheet(41, 41, duration=450.0), np.random.default_rng(0)
    tau = 120 + 2 * tissue.place[..., 0]
    beat = {"stimulus": [pace(2, 10, 0, pinned=True)]}
    true = cluster.run(tissue.truth([beat | {"repolarisation": True}], tau_close=tau))
    key, bounds, values, noise = (
        ("observed", {"scale": [0.2, 2]}, true.activation(0), 0.5)
        if CONTROL
        else ("observed_apd", {"tau_close": [80, 200]}, true.apd(0), 3.0)
    )
    sound = tissue.rows(some(tissue.place[..., 0] > 5, 200, dice), values, noise, dice)
    unrelated, wrong = sound.copy(), sound.copy()
    unrelated[:, 3] = dice.permutation(sound[:, 3])  # One column was sorted without the others.
    wrong[:36, 3] += noise * dice.choice([-1, 1], 36) * dice.uniform(20, 30, 36)

    def fitted(rows):
        job = tissue.fit([beat | {key: rows}], bounds, iterations=100)
        return cluster.run(job.replace(accept=["all"]) if CONTROL else job)

    verdict = fitted(sound).info["verdict"]
    yield verdict.startswith("Converged"), f"sound points: {verdict!r}"
    for name, rows in (("3 points", sound[:3]), ("shuffled", unrelated), ("18% wrong", wrong)):
        fit = fitted(rows)
        verdict = fit.info["verdict"]
        rms = fit.info["beats"][0]["rms" if CONTROL else "repolarisation_rms"]
        yield (
            not verdict.startswith("Converged"),
            f"{name}: residual {rms:.1f} ms of a spread of {rows[:, 3].std():.1f}, "
            f"{verdict[:90]!r}",
        )


main(findings)
