"""The job gives the true site, near a corner and a scar. The map's outer two pixels are noisier
than the rest. The start from outside leaves out rim pixels that the start from the site must fit,
so its loss is lower. The site must stay, or the verdict must not say "Converged".

The control has no times at the points that either start leaves out, and is otherwise the same."""

import numpy as np
from cases.fits.common import fit, log_error, main, pace, sheet, with_table
from cases.lab.common import CONTROL


def findings(cluster):
    shape, h = (48, 48, 1), 0.35
    i, j, _ = np.indices(shape)
    truth = 0.35 * np.where(np.hypot(h * i - 6.3, h * j - 3.8) < 2.5, 0.3, 1)
    job = sheet(shape, h, {"sigma_l": truth, "sigma_t": truth}, [pace(1, 1)], 80)
    job = job.replace(accept=["coarse-grid"])
    times = cluster.run(job).activation()
    rim = np.minimum(np.minimum(i, j), 47 - np.maximum(i, j)) < 2
    guess = {"sigma_l": 0.35, "sigma_t": 0.35}
    for inner, outer, seed in (0.3, 0.9, 0), (0.7, 1.4, 0), (0.5, 2, 1):
        noise = np.random.default_rng(seed).normal(size=shape)
        seen = times + np.where(rim, outer, inner) * noise
        result, rows = with_table(cluster, fit(job, [seen], guess, bounds={"scale": [0.1, 1.6]}))
        if CONTROL:
            common = np.full(shape, np.nan)
            for row in rows:
                cell = int(row["i"]), int(row["j"]), 0
                common[cell] = np.nan if row["role"] == "left out" else seen[cell]
            result = cluster.run(fit(job, [common], guess, bounds={"scale": [0.1, 1.6]}))
        x, y, _ = result.sources()[0]["center"]
        verdict = result.info["verdict"].split(":")[0][:30]
        yield (
            np.hypot(x - 1, y - 1) < 1 or verdict != "Converged",
            (
                f"noise {inner} ms, {outer} at the rim: the site (1, 1) ends at ({x:.1f}, {y:.1f})"
                f', the field\'s error is {log_error(result["sigma_l"], truth):.3f}, "{verdict}"'
            ),
        )


main(findings)
