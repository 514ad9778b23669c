"""In Python, a job's described array is the `data` of another description, which adds a rate.

The first description's gain is dropped. For a file, the two add up.
Right: both count, or the job is refused. The control has the array in a file.
"""

import adhex
import numpy as np
from cases.connectors.kit import CONTROL, judge, scratch, truth, with_leads

with scratch():
    doubled = 2 * truth()[2]
    np.save("ecg.npy", doubled)
    first = adhex.Job(
        with_leads(observed_signals={"data": "ecg.npy" if CONTROL else doubled, "gain": 0.5})
    )
    beat = first.keys["beat"][0]
    try:
        again = {"data": beat["observed_signals"], "rate": 1000}
        loss = adhex.run(first.replace(beat=[beat | {"observed_signals": again}]), threads=1).loss
    except adhex.BadInputError:
        loss = None
    judge(24, {"a rate added to gain = 0.5": loss})
