"""Four receivers lie in a square round the origin, and are given in LPS with frame = "LPS". Their
traces have no names, but the same x and y as coordinates, and the attribute CoordinateSystem =
"LPS".

Only the receivers are turned. So each is matched with the trace of the opposite corner. Right: each
gets its own trace, or the job is refused. The control has both in RAS."""

import h5py
import numpy as np
from cases.connectors.kit import CONTROL, array, job, judge, loss, run, scratch, table

with scratch():
    frame = "RAS" if CONTROL else "LPS"
    places = np.array([[x, y, 0] for x in (-1.5, 1.5) for y in (-1.25, 1.25)])
    traces = array(run(job("forward", receivers=places.tolist())), "traces_0")[:, ::20]
    places = places if CONTROL else places * [-1, -1, 1]
    with h5py.File("traces.h5", "w") as file:
        file["v"], file["x"], file["y"] = traces, places[:, 0], places[:, 1]
        file["v"].attrs.update(coordinates="x y", CoordinateSystem=frame)
    receivers = {"data": table("receivers.csv", ["x,y,z"], places), "frame": frame}
    judge(21, {f'frame = "{frame}"': loss(job(receivers=receivers, observed_traces="traces.h5:v"))})
