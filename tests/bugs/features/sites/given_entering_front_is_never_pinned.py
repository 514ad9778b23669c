"""A beat is given a front that enters the sheet, as fitting.md says: a centre outside and a speed.
With `fit.pinned = true` it must stay, and the job must serve for a function. The control gives a
sphere inside the sheet."""

import sys

import adhex
import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet, some


def finding(cluster):
    tissue, dice = sheet(41, 41, duration=100.0), np.random.default_rng(0)
    scale = np.where(tissue.within([5, 14, 0], 4), 0.5, 1.0)
    site = pace(6, 7, 0) if CONTROL else pace(-10, 8, 0, speed=0.55)
    times = cluster.run(tissue.truth([{"stimulus": [site]}], scale)).activation()
    seen = tissue.rows(some(tissue.mask, 200, dice), times, 0.5, dice)
    job = tissue.fit([{"stimulus": [site], "observed": seen}], {"scale": [0.2, 2]}, pinned=True)
    (after,) = cluster.run(job).sources(0) or [site]
    moved = np.linalg.norm(np.subtract(after["center"], site["center"]))
    said = (
        f"the pinned source moved {moved:.2f} mm, its radius went from 2 to {after['radius']:.2f} "
        f"mm, and its speed from {site.get('speed', 0):.2f} to {after.get('speed') or 0:.2f}"
    )
    try:
        adhex.value_and_grad(job.replace(fit={"smoothness": 0}), cluster=cluster)
    except adhex.BadInputError as error:
        return False, f"{said}; a function is refused: {error}"
    return moved < 1e-6, said


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-5 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
