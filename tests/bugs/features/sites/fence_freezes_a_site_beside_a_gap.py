"""A site that is given just beside a gap can't move at all, and the fit digs a trusted scar.

Trigger: a uniform U with points in one arm. The site is given 2 or 3 mm along the wall from its
true place, and 2.2 or 2.3 mm from the other arm, which its sphere of 2 mm does not touch.
Right: the fit finds the site, or does not both say "Converged" and trust false cells.
In the control the site is given 2.6 mm from the other arm.
"""

import adhex
import numpy as np
from cases.fronts import kit

mask, far = kit.two_walls()
keys = kit.forward(mask.shape, [kit.site(9, 4)], 110, mask=mask)
seen = []
with kit.cluster() as cluster:
    times = cluster.run(adhex.Job(keys)).activation()
    for x, y, count, noise in (7, 4.8, 150, 0.3), (12, 4.7, 100, 0.5):
        given = kit.site(x, 4.4 if kit.CONTROL else y)
        observed = kit.points(np.random.default_rng(0), np.where(far, np.nan, times), count, noise)
        result = cluster.run(adhex.Job(kit.fit_to_times(keys, times, observed, [given])))
        wrong, words = kit.judge(result["sigma_l"], result["trust"], result.info["verdict"])
        place = np.round(result.sources(0)[0]["center"][:2], 2)
        seen.append((wrong, f"the site ends at {place} for [9 4], and {words}"))
wrong, words = max(seen)
kit.end("fronts-1", wrong > 0.01, words)
