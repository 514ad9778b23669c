"""Four smooth sheets are each recorded by one grid of 5 x 5 electrodes, 0.9 mm apart, with a noise
of 0.5 ms.

`predicted_0` must not be far worse than `activation_0`, over the cells for which it gives a time.
The control spreads the 25 electrodes over the sheet."""

import numpy as np
from cases.reported import kit

with kit.scratch():
    cells = np.array(
        [
            (4 + 14 * i, 4 + 14 * j) if kit.CONTROL else (36 + 3 * i, 36 + 3 * j)
            for i in range(5)
            for j in range(5)
        ]
    )
    rows = []
    for seed in range(4):
        truth = kit.true_times(seed)
        entry, maps = kit.fit_to(
            cells,
            truth[tuple(cells.T)] + np.random.default_rng(seed).normal(0, 0.5, len(cells)),
            f"fit{seed}",
        )
        given = ~np.isnan(maps["predicted_0"] + maps["activation_0"])
        errors = [
            np.sqrt(np.mean((maps[name] - truth)[given] ** 2))
            for name in ("predicted_0", "activation_0")
        ]
        rows.append([*errors, entry["predicted"]["cross_validated"]["map_rms"]])
    of_map, of_fit, stated = np.round(rows, 2).T
    kit.verdict(
        "reported-2",
        np.median(of_map / of_fit) > 1.8,
        f"the map is {of_map} ms from the truth, and the fit {of_fit}; its stated errors are "
        f"{stated}",
    )
