"""Held-out times must not change the fitted field, and the verdict's check of the annotations
must fail only "if over 10% of the points were set aside", whatever is held out and whatever the
weights are. With 15% wrong, it must still fail."""

import numpy as np
from cases.fits.common import electrodes, fit, main, noisy, pace, sheet, with_table


def findings(cluster):
    h, tissue = 0.3, {"sigma_l": 0.35, "sigma_t": 0.14}
    job = sheet((56, 48, 1), h, tissue, [pace(2, 2)], 90)
    times, random = cluster.run(job).activation(), np.random.default_rng(0)
    table = electrodes(times, h, 500, 0.2)
    table[random.choice(500, 35, replace=False), 3] += 20
    weighted = np.column_stack([electrodes(times, h, 500, 0), np.exp(random.normal(0, 1.5, 500))])
    weighted[:, 3] += random.normal(0, 0.1, 500) / np.sqrt(weighted[:, 4])
    weighted[random.choice(500, 15, replace=False), 3] += 20
    for what, rows, share in (
        ("control", table, 0),
        ("half held out", table, 0.5),
        ("weighted", weighted, 0),
    ):
        found = cluster.run(fit(job, [rows], tissue, held_out=share))
        aside, blamed = (
            len(found.info["beats"][0]["set_aside"]),
            "Check the annotations." in found.info["verdict"],
        )
        yield (
            not blamed or aside > 48,
            f"{what}: {aside} of 500 set aside, and the check {'fails' if blamed else 'passes'}",
        )
    many = electrodes(times, h, 500, 0.2)
    many[np.random.default_rng(1).choice(500, 75, replace=False), 3] += 20
    yield (
        "Check the annotations." in cluster.run(fit(job, [many], tissue)).info["verdict"],
        "control, 75 of 500 wrong",
    )

    # With 64 beats, each may set aside 512 points. 200 fitted ones are wrong.
    job = sheet(
        (100, 100, 1),
        0.4,
        {"sigma_l": 0.6, "sigma_t": 0.6},
        [pace(20, 20, radius=2)] * 64,
        60,
        0.06,
    )
    times = noisy(cluster.run(job.replace(beat=job.keys["beat"][:1])).activation(), 0.1)

    def of(seen):
        keys = {"held_out": 0.5, "pinned": True, "iterations": 1, "bounds": {"scale": [0.5, 1.3]}}
        return fit(
            job,
            [seen] + [electrodes(times, 0.4, 30, 0.1)] * 63,
            {"sigma_l": 0.55, "sigma_t": 0.55},
            **keys,
        )

    rows = with_table(
        cluster, of(times).replace(beat=of(times).keys["beat"][:1], fit={"iterations": 0})
    )[1]
    cells = {
        role: np.array([[row[a] for a in "ijk"] for row in rows if row["role"] == role], int)
        for role in ("fitted", "held out")
    }
    some = {
        role: tuple(random.permutation(cells[role])[:count].T)
        for role, count in (("fitted", 200), ("held out", 600))
    }
    times[some["fitted"]] += 20
    other = times.copy()
    other[some["held out"]] += 30
    change = abs(cluster.run(of(other))["sigma_l"] / cluster.run(of(times))["sigma_l"] - 1).max()
    yield change == 0, f"600 wrong held-out times change the field by {change:.2g}"


main(findings)
