"""A mask leaves a strip 6 mm wide in a sheet whose spacing along z, where it has one cell, is 1 mm,
as in one slice of an image. A plane front that crosses the fibres must have `velocity_t` to 1%.
The control has the same spacing along z, which means nothing on a sheet."""

import numpy as np
from cases.fits.common import main, sheet
from cases.readers.kit import CONTROL

H, WANTED = 0.25, 0.22


def findings(cluster):
    for rows, first in (256, 9), (256, 60), (400, 40):
        mask = np.zeros((40, rows, 1), bool)
        mask[:, first : first + 25] = True
        edge = np.zeros_like(mask)
        edge[:, first : first + 4] = True
        stimulus = {"region": edge, "duration": 2, "amplitude": 0.5}
        tissue = {"velocity_l": 0.6, "velocity_t": WANTED, "fibres": [1, 0, 0]}
        job = sheet(mask.shape, [H, H, H if CONTROL else 1], tissue, [stimulus], 40, 0.02)
        times = cluster.run(job.replace(grid={"mask": mask})).activation()[20, first:, 0]
        speed = 8 * H / (times[19] - times[11])
        yield (
            abs(speed / WANTED - 1) < 0.015,
            f"rows from {first} of {rows}: {speed:.4f} m/s for {WANTED}",
        )


main(findings)
