"""A dataset with the axes (beat, x, y) is given as one beat's map of a sheet. The axis "beat" is
taken for z, and the first beat is used without a word. In the control that axis is named "time",
for which the reader has a guard. A plain array of that shape is refused too."""

import h5py
import numpy as np
from cases.callers.kit import command, write
from cases.clients.desk import CONTROL, scratch, small, times, verdict

shape, faults = (32, 24, 1), []
with scratch():
    with h5py.File("maps.h5", "w") as file:
        maps = file.create_dataset(
            "lat", data=[times(shape, speed)[..., 0] for speed in (0.35, 0.4)]
        )
        maps.dims[0].label = "time" if CONTROL else "beat"
        for dimension, axis, n in zip(maps.dims, (None, "x", "y"), maps.shape, strict=False):
            if axis:
                file[axis] = 0.25 * np.arange(n)
                file[axis].attrs["units"] = "mm"
                file[axis].make_scale(axis)
                dimension.attach_scale(file[axis])
    job = write("job.json", small(shape, observed="maps.h5:lat", time={"steps": 800}).keys)
    code, result = command("run", job, "--out", "result", "--threads", 1)
    if code != 2:
        faults.append(
            f"two beats' maps pass for one, with exit code {code}, the loss {result.get('loss')} "
            f"and the notes {result.get('notes')}"
        )
verdict(faults, "it is refused")
