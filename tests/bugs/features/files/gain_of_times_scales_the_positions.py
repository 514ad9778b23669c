"""Rows of x, y, z and time lie in a dataset with units = "ms", and the job gives the times' gain.

The gain, and likewise an offset, is applied to the positions too.
Right: only the times change, as without that attribute, or the job is refused.
The control leaves out the attribute.
"""

import h5py
import numpy as np
from cases.connectors.kit import CONTROL, job, judge, loss, scratch, truth


def points_in(name, rows):
    with h5py.File(name, "w") as file:
        file["points"] = rows
        if not CONTROL:
            file["points"].attrs["units"] = "ms"
    return name


with scratch():
    points = truth()[1]
    doubled = {"data": points_in("a.h5", points * [1, 1, 1, 2]), "gain": 0.5}
    late = {"data": points_in("b.h5", np.add(points, [0, 0, 0, 1])), "offset": -1}
    judge(2, {"gain = 0.5": loss(job(observed=doubled)), "offset = -1": loss(job(observed=late))})
