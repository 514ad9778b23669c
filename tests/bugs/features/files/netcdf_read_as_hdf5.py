"""Two netCDF-4 files, laid out as the netCDF library writes them. Each is read as that library
reads it, or is refused.

A packed map was made with filling off (`fill_value=False`), and has the default fill where it is
masked. A recording along an unlimited time ends before its coordinates do. The control has
filling on, and a recording as long as its coordinates."""

import sys

import h5py
import numpy as np
from cases.files.probe import Run, control, loss, main, right_or_refused, sheet, with_beat

CONTROL = "control" in sys.argv[1:]
DEFAULT_FILL = -32767


def write(name, axes, values, attributes=(), unlimited=False, **options):
    """`axes` gives each one's coordinates and unit. The first may be unlimited."""
    with h5py.File(name, "w", track_order=True) as file:
        file.attrs["_NCProperties"] = np.bytes_("version=2")
        data = file.create_dataset(
            "data",
            data=values,
            maxshape=(None, *values.shape[1:]) if unlimited else None,
            **options,
        )
        data.attrs.update(attributes, _Netcdf4Coordinates=np.arange(len(axes), dtype="i4"))
        for i, (axis, (places, unit)) in enumerate(axes.items()):
            scale = file.create_dataset(
                axis, data=places, maxshape=(None,) if unlimited and i == 0 else None
            )
            scale.make_scale(axis)
            scale.attrs.update(units=np.bytes_(unit), _Netcdf4Dimid=np.int32(i))
            data.dims[i].attach_scale(scale)
    return name


def packed_map(times):
    packed = np.round(times / 0.002).astype("i2")
    packed[30:33, 30:33] = DEFAULT_FILL
    axes = {
        axis: (0.25 * np.arange(count), "mm")
        for axis, count in zip("xy", times.shape, strict=False)
    }
    filling = {"fillvalue": DEFAULT_FILL} if CONTROL else {"fill_time": "never"}
    return write("map.nc", axes, packed, {"scale_factor": 0.002}, **filling)


def recording(traces):
    """It starts 2 ms before the stimulus."""
    early = np.r_[np.zeros((4, 3)), traces]
    axes = {
        "time": (0.5 * np.arange(len(early) + (0 if CONTROL else 10)) - 2, "ms"),
        "receiver": (np.arange(3), "1"),
    }
    return write("traces.nc", axes, early, unlimited=True)


def findings():
    job = sheet((44, 40, 1))
    run = Run(
        with_beat(job, observed=packed_map(control(job)["activation_0"][:, :, 0]))
        | {"kind": "gradient"}
    )
    yield right_or_refused("the loss of a map with 9 masked cells", run, loss, 0, 1e-5, "fill|mark")

    job = with_beat(job, receivers=[[5, 5, 0], [8, 3, 0], [10, 8, 0]]) | {
        "time": {"dt": 0.025, "steps": 2000}
    }
    name = recording(control(job)["traces_0"].T[:-80:20])
    job["time"]["trace_interval"] = 0.5
    run = Run(with_beat(job, observed_traces=name) | {"kind": "gradient"})
    yield right_or_refused(
        "the loss of a recording that starts at -2 ms",
        run,
        loss,
        0,
        1e-9,
        "start at|coordinates|shorter",
    )


if __name__ == "__main__":
    main("netcdf_read_as_hdf5", findings())
