"""In a wall that is mapped on only one surface, the error bars and the predicted map's intervals
miss.

Trigger: the slab of wall_mapped_on_one_side, whose far half conducts 0.4 times as well, with
`error_bars`. Right: if the fit says "Converged", the 90% bars hold most of the cells, and
the predicted map's interval holds most of a new recording, on average over the tissue. The
control's wall is uniform."""

import numpy as np
from cases.truth import kit

dice = np.random.default_rng(0)
with kit.cluster() as cluster:
    result, sigma, times = kit.fit_layered_wall(
        cluster, dice, 1 if kit.CONTROL else 0.4, error_bars=True
    )
bars = np.mean((result["sigma_l_low"] <= sigma) & (sigma <= result["sigma_l_high"]))
again, low, high = dice.normal(times, 0.3), result["predicted_0_low"], result["predicted_0_high"]
held = ((low <= again) & (again <= high))[np.isfinite(low)].mean()
verdict = result.info["verdict"]
kit.end(
    "truth-1",
    verdict.startswith("Converged") and min(bars, held) < 0.7,
    f"the error bars hold {bars:.0%} of the cells, and the map's interval holds {held:.0%} of a "
    f"new recording: {verdict[:60]!r}",
)
