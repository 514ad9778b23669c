"""One beat of anisotropic tissue, fitted as isotropic, says "Converged" and trusts a false field.

Trigger: uniform tissue with a ratio of 2 and oblique fibres, paced in a corner, with 100 points.
The job gives no anisotropy. A cell is false if it is over 20% from the geometric mean of the true
conductivities. Right: the verdict fails, or the false cells have no trust. The control gives the
true fibres and ratio."""

import numpy as np
from cases.truth import kit

dice, root = np.random.default_rng(0), np.sqrt(2)
angle = dice.uniform(0, np.pi)
true = {
    "sigma_l": kit.SIGMA * root,
    "sigma_t": kit.SIGMA / root,
    "fibres": [np.cos(angle), np.sin(angle), 0],
}
guess = true if kit.CONTROL else kit.isotropic(kit.SIGMA) | {"fibres": [1, 0, 0]}
with kit.cluster() as cluster:
    job = kit.forward((36, 36, 1), 0.5, true, [kit.site(1.5, 1.5)], 80)
    times = cluster.run(job).activation()
    result = cluster.run(
        kit.fit_to_times(job, times, kit.points(dice, times, 0.5, 100, 0.5), guess)
    )
wrong, words = kit.judge(result, guess["sigma_l"])
kit.end("truth-15", wrong > 0.05, words)
