"""The job gives the true pacing site, inside the sheet or on its edge, and a scar lies a few mm
from it.

The fit must leave the site about there, and find a field about as true as with `pinned = true`.
In the control the front does enter, by a corner. Its site is given at (1, 1), and must still
leave the grid."""

import numpy as np
from cases.fits.common import fit, log_error, main, noisy, pace, sheet


def findings(cluster):
    shape, h = (56, 56, 1), 0.3
    x, y, _ = h * np.indices(shape)
    for site, ratio, scar, depth in (
        ((2, 1), 0.4, (4.9, 3.8), 0.5),
        ((1, 1), 1, (6.3, 3.8), 0.3),
        ((2, 0), 0.4, (4.9, 2.8), 0.5),
    ):
        truth = 0.35 * np.where(np.hypot(x - scar[0], y - scar[1]) < 2.5, depth, 1)
        job = sheet(shape, h, {"sigma_l": truth, "sigma_t": ratio * truth}, [pace(*site)], 130)
        default = fit(
            job,
            [noisy(cluster.run(job).activation(), 0.4)],
            {"sigma_l": 0.35, "sigma_t": 0.35 * ratio},
        )
        found, pinned = cluster.run(default), cluster.run(default.replace(fit={"pinned": True}))
        miss = max(
            (np.hypot(*np.subtract(source["center"][:2], site)) for source in found.sources()),
            default=0,
        )
        error, control = log_error(found["sigma_l"], truth), log_error(pinned["sigma_l"], truth)
        yield (
            miss < 1 and error < 1.3 * control,
            (
                f"{site}, sigma_t / sigma_l = {ratio}: the site ends {miss:.1f} mm off, the "
                f"field's error is {error:.3f} "
                f'(pinned {control:.3f}), "{found.info["verdict"].split(":")[0][:30]}"'
            ),
        )

    margin, tissue = 24, {"sigma_l": 0.35, "sigma_t": 0.35}
    wider = sheet((56 + margin, 56 + margin, 1), h, tissue, [pace(-4, -3)], 130)
    times = cluster.run(wider.replace(grid={"origin": [-margin * h, -margin * h, 0]})).activation()[
        margin:, margin:
    ]
    found = cluster.run(
        fit(sheet(shape, h, tissue, [pace(1, 1)], 130), [noisy(times, 0.4)], tissue)
    )
    center = found.sources()[0]["center"][:2] if found.sources() else (1, 1)
    error, verdict = log_error(found["sigma_l"], 0.35), found.info["verdict"]
    yield (
        max(center) < -1 and error < 0.04 and verdict.startswith("Converged"),
        (
            f"control: a front from (-4, -3) ends with its site at ({center[0]:.1f}, "
            f"{center[1]:.1f}), "
            f'the field\'s error is {error:.3f}, "{verdict.split(":")[0][:30]}"'
        ),
    )


main(findings)
