"""A fit finds that its times are 7 ms late. A job continues it, and describes that file with offset
= -7.

It counts as the same recording, so the job also takes the fit's offset, and is 7 ms off. Right: it
is another recording, as the same numbers in a new file are. The control gives those numbers in a
new file."""

import numpy as np
from cases.connectors.kit import CONTROL, as_fit, end, job, run, scratch, table, truth

with scratch():
    points = truth(120)[1]
    late = table("late.csv", ["x,y,z,lat"], np.add(points, [0, 0, 0, 7]))
    plain = table("plain.csv", ["x,y,z,lat"], points)
    keys = as_fit(job(observed=late), iterations=8)
    keys["fit"]["continue_from"] = run(keys)["folder"]
    keys["beat"][0]["observed"] = plain if CONTROL else {"data": late, "offset": -7}
    result = run(keys | {"kind": "gradient"})
    assert result or not CONTROL
    beat = result["beats"][0] if result else {"rms": 0}
    fault = (
        beat["rms"] > 2
        and f"it keeps the fit's offset of {beat['offset']:.2f}, and is {beat['rms']:.2f} ms off"
    )
    end(9, fault, "a recording with another description is another recording")
