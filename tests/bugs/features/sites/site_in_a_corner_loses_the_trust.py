"""A sound sheet loses its trust if its site, given rightly in the corner, ends 0.01 mm beyond it.

Trigger: uniform, isotropic tissue that is paced at its first cell, with 200 points. Right: most
cells are trusted, as in 0.6.0. The control is paced 1 mm further in."""

import numpy as np
from cases.truth import kit

dice, place = np.random.default_rng(0), 1 if kit.CONTROL else 0
with kit.cluster() as cluster:
    job = kit.forward((36, 36, 1), 0.5, kit.isotropic(kit.SIGMA), [kit.site(place, place)], 80)
    times = cluster.run(job).activation()
    observed = kit.points(dice, times, 0.5, 200, 0.3)
    result = cluster.run(kit.fit_to_times(job, times, observed, kit.isotropic(0.4)))
centre = np.round(result.sources(0)[0]["center"], 2)
words = f"the site ends at {centre}, and {kit.judge(result, kit.SIGMA)[1]}"
kit.end("sieves-6", np.mean(result["trust"] > 0.5) < 0.5, words)
