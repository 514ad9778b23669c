"""A file has two maps, and one is in a layout of HDF5 2.0. It is read; or the file is refused as
having several arrays, or for its version. The control writes both in the oldest layout."""

import sys

import h5py
from cases.files.probe import Run, control, loss, main, right_or_refused, sheet, with_beat


def findings():
    job = sheet((48, 40, 1))
    times = control(job)["activation_0"]
    job["kind"] = "gradient"
    with h5py.File(
        "maps.h5", "w", libver="earliest" if "control" in sys.argv[1:] else "latest"
    ) as file:
        file.create_dataset("lat", data=times, compression="gzip")
        file["lat_before_drug"] = 1.1 * times
    cause = "several|version|newer|libver|layout|can't be (opened|read)|cannot (open|read)"
    for name in "maps.h5", "maps.h5:lat":
        yield right_or_refused(
            f"the loss with {name}", Run(with_beat(job, observed=name)), loss, 0, 1e-9, cause
        )


main("unreadable_dataset_is_passed_over", findings())
