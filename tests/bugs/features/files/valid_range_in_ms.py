"""Times are packed as integers of 0.01 ms, and their valid_range is the floats 0 to 500 ms. All
of them count, or the file is refused. The control gives the range in the packed type."""

import sys

import h5py
import numpy as np
from cases.files.probe import Run, control, loss, main, right_or_refused, sheet, with_beat


def findings():
    job = sheet((48, 40, 1), duration=60)
    slower = control(job | {"tissue": {"sigma_l": 0.2, "sigma_t": 0.08}})["activation_0"]
    job["kind"] = "gradient"
    with h5py.File("map.h5", "w") as file:
        file["lat"] = np.round(slower / 0.01).astype("u2")
        file["lat"].attrs.update(scale_factor=0.01, units="ms")
    right = loss(control(with_beat(job, observed="map.h5")))
    with h5py.File("map.h5", "a") as file:
        file["lat"].attrs["valid_range"] = (
            np.array([0, 50000], "u2") if "control" in sys.argv[1:] else [0.0, 500.0]
        )
    what = f"the loss, where {np.mean(slower > 5):.0%} of the times are over 5 ms"
    yield right_or_refused(
        what, Run(with_beat(job, observed="map.h5")), loss, right, 1e-9, "valid_(range|m)"
    )


main("valid_range_in_ms", findings())
