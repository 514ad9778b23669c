"""HDF5's dimension scales carry their own name, and a unit under any of the attributes that the
manual lists. Both are used, or the file is refused. The control names the scales' datasets
alike, and calls the attribute `units`."""

import sys

import h5py
import numpy as np
from cases.files.probe import Run, control, loss, main, right_or_refused, sheet, with_beat

CONTROL = "control" in sys.argv[1:]


def write(name, values, axes, suffix="", step=0.25, unit=("units", "mm")):
    with h5py.File(name, "w") as file:
        file["values"] = values
        for dimension, axis, count in zip(file["values"].dims, axes, values.shape, strict=False):
            scale = file.create_dataset(axis + suffix, data=step * np.arange(count))
            scale.make_scale(axis)
            scale.attrs.update([unit])
            dimension.attach_scale(scale)
    return name


def findings():
    job = sheet((44, 44, 1))
    times = control(job)["activation_0"][:, :, 0]
    observed = write("map.h5", times.T, "yx", suffix="" if CONTROL else "_coordinates")
    run = Run(with_beat(job, observed=observed) | {"kind": "gradient"})
    yield right_or_refused(
        "the loss of a square map with the scales y, x",
        run,
        loss,
        0,
        1e-9,
        "axis|axes|scale|orientation",
    )

    mask = write(
        "mask.h5",
        np.ones((240, 200), "u1"),
        "xy",
        step=0.025,
        unit=("units" if CONTROL else "unit", "cm"),
    )
    run = Run(sheet(duration=5) | {"grid": {"mask": mask}})

    def spacing(run):
        return run.summary["job"]["spacing"][0]

    yield right_or_refused("the spacing from coordinates in cm", run, spacing, 0.25, 1e-9, "unit")


main("scales_named_by_hdf5", findings())
