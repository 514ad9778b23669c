"""A wall that is mapped on only one surface says "Converged", and nearly all its trusted cells are
false.

Trigger: a slab 3 mm thick, whose far half conducts 0.4 or 2 times as well as the mapped half. The
recording is a noisy map of the near surface, as from a camera. Right: one surface shows only a mean
through the wall, so a fit that says "Converged" must not trust cells that are over 20% off. The
control's wall is uniform."""

import numpy as np
from cases.truth import kit

worst, seen = 0, []
with kit.cluster() as cluster:
    for ratio in [1] if kit.CONTROL else [0.4, 2]:
        result, sigma, _ = kit.fit_layered_wall(cluster, np.random.default_rng(0), ratio)
        wrong, words = kit.judge(result, sigma)
        worst = max(worst, wrong)
        seen.append(f"with a far half of {ratio}, {words}")
kit.end("truth-1", worst > 0.05, "; ".join(seen))
