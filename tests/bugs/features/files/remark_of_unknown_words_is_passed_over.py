"""A column of remarks says `faulty` at some points, and nothing at the others. They must be left
out, or the table be refused. The control's remark is `bad`."""

import adhex
import numpy as np
import pandas as pd
from cases.caveats.kit import CONTROL
from cases.fits.common import electrodes, main, pace, sheet


def findings(cluster):
    job = sheet((48, 48, 1), 0.3, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(3, 3)], 55)
    points = electrodes(cluster.run(job).activation(0), 0.3, 100, 0)
    table = pd.DataFrame(points, columns=["x", "y", "z", "lat"])
    late = np.hypot(table.x - 13, table.y - 13) < 4
    table = table.assign(lat=table.lat + 3 * late, remark="")
    table.loc[late, "remark"] = "bad" if CONTROL else "faulty"
    beat = {"stimulus": [pace(3, 3)], "observed": table}
    try:
        loss = cluster.run(job.replace(kind="gradient", beat=[beat])).loss
    except adhex.BadInputError as error:
        yield not CONTROL and "remark" in str(error), f"refused, {error}"
        return
    yield loss < 0.01, f"the loss is {loss:.3g} for 0"


main(findings)
