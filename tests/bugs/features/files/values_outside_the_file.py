"""An HDF5 dataset keeps its values in other files: it is virtual, or has external storage. It is
read rightly and covered by job.json's hashes, or is refused. The control keeps the values in the
file itself."""

import contextlib
import os
import sys
from pathlib import Path

import h5py
from cases.files.probe import Run, control, loss, main, right_or_refused, sheet, with_beat

CONTROL = "control" in sys.argv[1:]


def plain(name, values):
    with h5py.File(name, "w") as file:
        file["values"] = values


def external(folder, values):
    """Returns the file that holds the values."""
    os.mkdir(folder)
    with contextlib.chdir(folder), h5py.File("data.h5", "w") as file:
        file.create_dataset(
            "values", data=values, external=None if CONTROL else [("data.raw", 0, values.nbytes)]
        )
    return Path(folder, "data.h5" if CONTROL else "data.raw")


def virtual(name, source, shape):
    layout = h5py.VirtualLayout(shape, "f8")
    layout[:] = h5py.VirtualSource(source, "values", shape)
    with h5py.File(name, "w") as file:
        file.create_virtual_dataset("values", layout)
    return source if CONTROL else name


def findings():
    job = sheet((48, 40, 1))
    times = control(job)["activation_0"]
    job["kind"] = "gradient"

    plain("source.h5", times)
    first = Run(with_beat(job, observed=virtual("view.h5", "source.h5", times.shape)))
    if first.code != 2:
        plain("source.h5", 1.1 * times)
        again = Run(str(first.out / "job.json"))
        yield right_or_refused(
            "job.json after a virtual dataset's source changed",
            again,
            loss,
            loss(first),
            0,
            "changed|hash",
        )

    external("rat1", times)
    external("rat2", times + 1.5)
    with contextlib.chdir("rat2"):
        run = Run(with_beat(job, observed="../rat1/data.h5"))
    yield right_or_refused(
        "rat1's external values, read from rat2's folder",
        run,
        loss,
        0,
        1e-9,
        "external|other file|outside",
    )

    probed = with_beat(sheet((48, 40, 1)), receivers=[[5, 5, 0], [8, 3, 0], [10, 8, 0]])
    traces = control(probed)["traces_0"]
    probed["kind"] = "gradient"
    holder = external("cut", traces)
    os.truncate(holder, holder.stat().st_size * 2 // 3)
    with contextlib.chdir("cut"):
        run = Run(with_beat(probed, observed_traces="data.h5"))
    yield right_or_refused(
        "external traces with a third cut off",
        run,
        loss,
        0,
        1e-9,
        "cut off|external|other file|outside",
    )

    with h5py.File("part.h5", "w") as file:
        file.create_dataset("values", traces.shape, "f8", chunks=(1, traces.shape[1]))[:2] = traces[
            :2
        ]
    run = Run(with_beat(probed, observed_traces=virtual("whole.h5", "part.h5", traces.shape)))
    yield right_or_refused(
        "a virtual dataset whose source was left unfinished",
        run,
        loss,
        0,
        1e-9,
        "never written|virtual",
    )


main("values_outside_the_file", findings())
