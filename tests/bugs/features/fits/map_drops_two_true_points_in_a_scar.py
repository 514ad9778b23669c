"""The predicted map no longer takes back two sound neighbours in an infarct, and misses it.

Trigger: 60 sound points on a sheet with a dense scar of 8 mm. The fit sets two neighbours in the
scar aside, both of which are late. Right: the map takes them back, and is clearly better than the
fit. The control takes draws that have three such points.
"""

import adhex
import numpy as np
from cases.fronts import kit

x, y, _ = 0.5 * np.indices((48, 48, 1))
paced = [kit.site(3, 3)]
sigma = kit.SIGMA * np.where(np.hypot(x - 14, y - 12) < 4, 0.06, 1)
keys = kit.forward(x.shape, paced, 120) | {"accept": ["all"], "tissue": kit.isotropic(sigma)}
seen = []
with kit.cluster() as cluster:
    times = cluster.run(adhex.Job(keys)).activation()
    for seed in (4, 8) if kit.CONTROL else (0, 3):
        observed = kit.points(np.random.default_rng(seed), times, 60, 0.5)
        result = cluster.run(adhex.Job(kit.fit_to_times(keys, times, observed, paced)))
        beat = result.info["beats"][0]
        of_fit = np.sqrt(np.mean((result.activation() + beat["offset"] - times) ** 2))
        miss = abs(result["predicted_0"] - times)
        of_map = np.sqrt(np.mean(miss**2))
        words = (
            f"{beat['predicted']['taken_back']} of {len(beat['set_aside'])} sound points are taken "
            f"back; the map is {of_map:.2f} ms off, and {miss.max():.0f} at most, against the "
            f"fit's {of_fit:.2f}"
        )
        seen.append((of_map / of_fit, words))
share, words = max(seen)
kit.end("fronts-5", share > 0.75, words)
