"""Uniform tissue that goes on beyond two edges of the grid gets a slow rim, which is trusted.

Trigger: 40 points in a window of 13 mm. The true sheet goes on for 5 mm beyond its two high edges.
Right: the verdict fails, or the false cells have no trust. The control's sheet ends with the grid.
"""

import numpy as np
from cases.truth import kit

with kit.cluster() as cluster:
    dice, cells = np.random.default_rng(2), 52 if kit.CONTROL else 72
    job = kit.forward(
        (cells, cells, 1),
        0.25,
        kit.isotropic(0.3),
        [kit.site(*dice.uniform(2.5, 10, 2).round(1))],
        70,
    )
    times = cluster.run(job).activation()[:52, :52]
    window, observed = (
        job.replace(grid={"shape": [52, 52, 1]}),
        kit.points(dice, times, 0.25, 40, 0.3),
    )
    wrong, words = kit.judge(
        cluster.run(kit.fit_to_times(window, times, observed, kit.isotropic(0.25))), 0.3
    )
kit.end("truth-14", wrong > 0.03, words)
