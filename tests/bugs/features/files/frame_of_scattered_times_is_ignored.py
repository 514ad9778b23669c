"""A netCDF-like file has times at scattered x, y and z in LPS, and the job says frame = "LPS".

The key is accepted and ignored, so a fit finds the pacing site on the far side of the sheet.
Right: x and y are negated, as for a table of the same points, or the key is refused.
The control gives the same numbers and the same key as a table.
"""

import h5py
import numpy as np
from cases.connectors.kit import CONTROL, SITE, as_fit, end, job, run, scratch, table, truth

with scratch():
    points = truth(120)[1] * [-1, -1, 1, 1]
    with h5py.File("points.h5", "w") as file:
        file["x"], file["y"], file["z"], file["lat"] = points.T
        file["lat"].attrs["coordinates"] = "x y z"
    data = table("points.csv", ["x,y,z,lat"], points) if CONTROL else "points.h5:lat"
    keys = as_fit(job())
    keys["beat"] = [{"observed": {"data": data, "frame": "LPS"}}]
    result = run(keys)
    assert result or not CONTROL
    fault = ""
    if result:
        found = np.array(result["beats"][0]["sources"][0]["center"])
        if np.dot(found, SITE["center"]) < 0:
            fault = (
                f"the site at {SITE['center']} is found at "
                f"{found.round(1).tolist()}: {result['verdict'][:60]}"
            )
    end(1, fault, "the frame is applied, or refused")
