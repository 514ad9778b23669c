"""A spreadsheet of named points has a note in its first column, under the header or the last point.

Saved as CSV, that row has empty cells. It is skipped as a point with no time.
Right: it is heard, as it is above the header or behind a "#".
The control has no note, and describes the frame.
"""

from pathlib import Path

import numpy as np
from cases.connectors.kit import CONTROL, end, job, run, scratch, truth

with scratch():
    points = truth(120)[1] * [-1, -1, 1, 1]
    rows = [f"P{i + 1}," + ",".join(map(str, row)) for i, row in enumerate(points)]
    note = [] if CONTROL else [",,,,", "CoordinateSystem = LPS,,,,"]
    Path("points.csv").write_text("\n".join(["name,x,y,z,lat", *rows, *note, ""]))
    keys = job("fit") | {
        "fit": {"parameters": ["scale"], "bounds": {"scale": [0.5, 1.2]}, "iterations": 5}
    }
    keys["time"] = {"duration": 30}
    keys["beat"] = [
        {"observed": {"data": "points.csv", "frame": "LPS"} if CONTROL else "points.csv"}
    ]
    result = run(keys)
    assert result or not CONTROL
    site = np.array(result["beats"][0]["sources"][0]["center"]) if result else np.zeros(3)
    fault = (
        site[0] > 0
        and f"the note is dropped, and the site at (-3, -2) is found at {site.round(1).tolist()}"
    )
    end(18, fault, "the note is heard")
