"""The predicted map's intervals allow for no layers if a surface's points are placed 0.5 mm off.

Trigger: 200 points on one side of a wall of 6 mm, whose far half conducts 0.4 times as well. Their
depths have an error of 0.5 mm RMS. Right: the 90% intervals hold 80% of the true times. The
control's positions are exact."""

import numpy as np
from cases.truth import kit

dice, layer = np.random.default_rng(2), np.indices((24, 24, 12))[2]
sigma = kit.SIGMA * np.where(layer >= 6, 0.4, 1)
with kit.cluster() as cluster:
    job = kit.forward(layer.shape, 0.5, kit.isotropic(sigma), [kit.site(3, 4)], 60)
    times = cluster.run(job).activation()
    observed = kit.points(dice, np.where(layer == 0, times, np.nan), 0.5, 200, 0.3)
    observed[:, 2] += dice.normal(0, 0 if kit.CONTROL else 0.5, len(observed))
    result = cluster.run(kit.fit_to_times(job, times, observed, kit.isotropic(0.4)))
low, high = result["predicted_0_low"], result["predicted_0_high"]
held = (low <= times) & (times <= high)
kit.end(
    "sieves-2",
    held.mean() < 0.8,
    f"intervals of {np.median(high - low):.1f} ms hold {held.mean():.0%} of the times, and "
    f"{held[layer >= 8].mean():.0%} in the far third: {result.info['verdict']!r}",
)
