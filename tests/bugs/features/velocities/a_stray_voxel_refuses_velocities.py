"""A mask holds a wall of two layers, and one stray voxel far above it, which is not simulated. A
plane front that crosses the fibres must have `velocity_t` to 1%. The control has no such voxel."""

import adhex
import numpy as np
from cases.fits.common import main, sheet
from cases.readers.kit import CONTROL

WANTED = 0.22


def findings(cluster):
    mask = np.zeros((40, 40, 30), bool)
    mask[:, :, 2:4] = True
    edge = mask & (np.arange(40) < 4)[:, None]
    mask[5, 5, 29] = not CONTROL
    stimulus = {"region": edge, "duration": 2, "amplitude": 0.5}
    tissue = {"velocity_l": 0.6, "velocity_t": WANTED, "fibres": [1, 0, 0]}
    job = sheet(mask.shape, [0.25, 0.25, 0.5], tissue, [stimulus], 60, 0.02)
    try:
        times = cluster.run(job.replace(grid={"mask": mask})).activation()[20, :, 2]
    except adhex.BadInputError as error:
        yield False, f"it is refused: {str(error)[:140]}"
    else:
        speed = 2 / (times[22] - times[14])
        yield abs(speed / WANTED - 1) < 0.015, f"{speed:.4f} m/s for {WANTED}"


main(findings)
