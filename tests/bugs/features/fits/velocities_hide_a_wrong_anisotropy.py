"""A job that gives its isotropic guess in m/s keeps its trust although its site leaves the grid.

Trigger: the sheet of truth-15 with cells of 0.5 x 0.48 mm, whose guess is velocity_l = velocity_t
= 0.6, with no fibres. Right: at most 5% of the cells are false and trusted. The control gives
sigma_l = sigma_t."""

import numpy as np
from cases.truth import kit

dice, root, spacing = np.random.default_rng(0), np.sqrt(2), [0.5, 0.48, 0.5]
angle = dice.uniform(0, np.pi)
true = {
    "sigma_l": kit.SIGMA * root,
    "sigma_t": kit.SIGMA / root,
    "fibres": [np.cos(angle), np.sin(angle), 0],
}
speeds = kit.isotropic(None) | {"velocity_l": 0.6, "velocity_t": 0.6}
guess = (kit.isotropic(kit.SIGMA) if kit.CONTROL else speeds) | {"fibres": None}
with kit.cluster() as cluster:
    job = kit.forward((36, 36, 1), spacing, true, [kit.site(1.5, 1.5)], 80)
    times = cluster.run(job).activation()
    observed = kit.points(dice, times, np.array(spacing), 100, 0.5)
    result = cluster.run(kit.fit_to_times(job, times, observed, guess, iterations=150))
wrong, words = kit.judge(result, kit.SIGMA)
kit.end("sieves-1", wrong > 0.05, words)
