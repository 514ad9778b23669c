"""A first fit finds a front that enters the sheet from outside. A second goes on from it with
`pinned = true`. The source must stay. In the control, the site lies inside the sheet."""

import sys

import adhex
import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet, some


def finding(cluster):
    tissue, dice = sheet(41, 41, duration=100.0), np.random.default_rng(0)
    scale = np.where(tissue.within([13, 14, 0], 4), 0.5, 1.0)
    site = pace(6, 7, 0) if CONTROL else pace(-10, 8, 0, speed=0.55)
    times = cluster.run(tissue.truth([{"stimulus": [site]}], scale)).activation()
    beat = {"observed": tissue.rows(some(tissue.mask, 400, dice), times, 0.3, dice)}
    job = tissue.fit([beat], {"scale": [0.2, 2]})
    first = cluster.run(job.replace(fit={"iterations": 10}))
    second = cluster.run(job.replace(fit={"continue_from": first, "pinned": True}))
    (before,), (after,) = first.sources(0), second.sources(0)
    moved = np.linalg.norm(np.subtract(after["center"], before["center"]))
    said = (
        f"the pinned source moved {moved:.2f} mm, its radius went from {before['radius']:.2f} to "
        f"{after['radius']:.2f} mm, and its speed from {before['speed']} to {after['speed']}"
    )
    return moved < 1e-6 and all(after[key] == before[key] for key in ("radius", "speed")), said


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"pulls-6 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
