"""A recording at 1 kHz has NaN during the stimulus artefact, its first 4 ms, and the user calls
`dropna()`. The index then starts at 4. The fit must be right, or the job be refused, as it is for
the same table in xarray or under the index name `sample`. The control keeps those rows."""

import adhex
import numpy as np
import pandas as pd
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import main, noisy, pace, sheet


def findings(cluster):
    job = sheet((40, 40, 1), 0.3, {"sigma_l": 0.2, "sigma_t": 0.2}, [], 45)
    angles = np.linspace(0.1, 1.47, 8)
    places = np.column_stack([1 + 10 * np.cos(angles), 1 + 10 * np.sin(angles), 0 * angles])
    beat = {"stimulus": [pace(1, 1)], "receivers": places}
    table = pd.DataFrame(noisy(cluster.run(job.replace(beat=[beat])).traces(0).T[::20], 0.02))
    table.iloc[:4] = np.nan
    job = job.replace(
        kind="fit",
        time={"trace_interval": 1.0},
        tissue={"sigma_l": 0.22, "sigma_t": 0.22},
        beat=[beat | {"observed_traces": table if CONTROL else table.dropna()}],
        fit={"parameters": ["scale"], "bounds": {"scale": [0.3, 2]}},
    )
    try:
        result = cluster.run(job)
    except adhex.BadInputError as error:
        yield not CONTROL, f"refused, {error}"
        return
    ratio = np.median(result["sigma_l"]) / 0.2
    yield abs(ratio - 1) < 0.05, f"the median is {ratio:.2f} of the truth: {first_words(result)}"


main(findings)
