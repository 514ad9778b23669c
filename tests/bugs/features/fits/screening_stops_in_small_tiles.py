"""Annotations that are 25 ms late in uniform tissue must be set aside, whatever `blocks` is, and
however many rows of weight 0 the table also has.
"""

import numpy as np
from cases.fits.common import electrodes, fit, main, pace, sheet


def judged(what, found, late, truth):
    aside = sum(len(beat["set_aside"]) for beat in found.info["beats"])
    share = found["sigma_l"] / truth
    holds = 0.9 * late <= aside <= 1.1 * late + 2 and share.min() > 0.8 and share.max() < 1.25
    return (
        holds,
        f"{what}: {aside} of {late} set aside, field {share.min():.2f} to {share.max():.2f} of "
        f"the truth",
    )


def findings(cluster):
    tissue, h = {"sigma_l": 0.4, "sigma_t": 0.4}, 0.5
    job = sheet((160, 160, 1), h, tissue, [pace(40, 40, radius=2)], 150, 0.1)
    table = np.column_stack([electrodes(cluster.run(job).activation(), h, 200, 0.3), np.ones(200)])
    table[[10, 50, 90], 3] += 25
    unused = np.random.default_rng(1).random((17000, 5)) * [79, 79, 0, 100, 0]
    for what, rows in (
        ("200 electrodes", table),
        ("with 17,000 rows of weight 0", np.vstack([table, unused])),
    ):
        found = cluster.run(fit(job, [rows], tissue, bounds={"scale": [0.1, 1.6]}, iterations=20))
        yield judged(what, found, 3, 0.4)

    job = sheet(
        (96, 96, 1), h, tissue, [pace(24 + beat, 24, radius=2) for beat in range(8)], 110, 0.1
    )
    truth = cluster.run(job)
    tables = [electrodes(truth.activation(beat), h, 2100, 0.3, beat) for beat in range(8)]
    for table in tables:
        table[np.flatnonzero(table[:, 3] > 20)[:20], 3] += 25
    for blocks in [1, 1, 1], [12, 12, 1]:
        checked = fit(job, tables, tissue, bounds={"scale": [0.1, 1.6]}, iterations=0).replace(
            grid={"blocks": blocks}
        )
        yield judged(f"8 beats of 2,100 in blocks {blocks}", cluster.run(checked), 160, 0.4)


main(findings)
