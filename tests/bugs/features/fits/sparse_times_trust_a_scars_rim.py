"""Between a few dozen times, a scar is spread so evenly that false cells keep their trust.

Trigger: a sheet with two scars, and 40 times. Right: a fit that says "Converged" has at most
5% of false, trusted cells. The control has 400 times."""

import numpy as np
from cases.truth import kit

seen = []
with kit.cluster() as cluster:
    for seed in 7, 16:
        dice = np.random.default_rng(seed)
        x, y = 0.5 * np.indices((36, 36, 1))[:2]
        sigma = np.full(x.shape, kit.SIGMA)
        for centre in dice.uniform(3, 14.5, (2, 2)):
            sigma[np.hypot(x - centre[0], y - centre[1]) < dice.uniform(2, 3.5)] = 0.4 * kit.SIGMA
        paced = kit.site(*dice.uniform(2, 15.5, 2).round(1))
        job = kit.forward(x.shape, 0.5, kit.isotropic(sigma), [paced], 90)
        times = cluster.run(job).activation()
        observed = kit.points(dice, times, 0.5, 400 if kit.CONTROL else 40, 0.2)
        result = cluster.run(kit.fit_to_times(job, times, observed, kit.isotropic(0.4)))
        seen.append(kit.judge(result, sigma))
wrong, words = max(seen)
kit.end("truth-20", wrong > 0.05, words)
