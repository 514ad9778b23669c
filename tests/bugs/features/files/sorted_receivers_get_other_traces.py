"""A DataFrame of receivers has been sorted by x, so its index runs 2, 0, 1. The traces' columns are
0, 1, 2, and are the job's own. The loss must be 0, or the job be refused. The control does not
sort, and must run."""

import adhex
import pandas as pd
from cases.caveats.kit import CONTROL
from cases.fits.common import main, pace, sheet


def findings(cluster):
    job = sheet((40, 40, 1), 0.3, {"sigma_l": 0.3, "sigma_t": 0.3}, [], 45)
    receivers = pd.DataFrame([[6.0, 3, 0], [9, 9, 0], [3, 8, 0]], columns=list("xyz"))
    beat = {"stimulus": [pace(3, 3)], "receivers": receivers}
    traces = pd.DataFrame(cluster.run(job.replace(beat=[beat])).traces(0).T)
    beat["receivers"] = receivers if CONTROL else receivers.sort_values("x")
    try:
        result = cluster.run(
            job.replace(kind="gradient", beat=[beat | {"observed_traces": traces}])
        )
    except adhex.BadInputError as error:
        yield not CONTROL, f"refused, {error}"
        return
    yield result.loss < 1e-12, f"the loss is {result.loss:.3g} for 0, notes {result.info['notes']}"


main(findings)
