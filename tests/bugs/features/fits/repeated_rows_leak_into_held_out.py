"""A table has 60 electrodes with a noise of 0.5 ms, and lists each row three times, as merged
exports do. 30% are held out.

No prediction can be closer to held-out times than their noise. So `held_out.map_rms` must not be
far below 0.5 ms, unless the table is refused. The control lists each row once."""

import numpy as np
from cases.reported import kit

with kit.scratch():
    stated = []
    for seed in range(3):
        random, truth = np.random.default_rng(seed), kit.true_times(seed)
        cells = random.integers(1, kit.SIDE - 1, (60, 2))
        times, copies = truth[tuple(cells.T)] + random.normal(0, 0.5, 60), 1 if kit.CONTROL else 3
        try:
            entry = kit.fit_to(
                np.tile(cells, (copies, 1)), np.tile(times, copies), f"fit{seed}", held_out=0.3
            )[0]
        except RuntimeError as error:
            assert not kit.CONTROL and "points.csv" in str(error).splitlines()[-1], error
            kit.verdict("reported-7", False, "the table is refused")
        stated.append(round(entry["predicted"]["held_out"]["map_rms"], 2))
    kit.verdict(
        "reported-7",
        np.mean(stated) < 0.37,
        f"the map's errors at held-out points are stated as {stated} ms, with a noise of 0.5",
    )
