"""A 0 or a mark that a scale factor or a unit has moved. nibabel stores floats as scaled integers
whenever an image is given the header of a mask."""

import nibabel
import numpy as np
from cases.files.probe import PACE, Run, control, loss, main, right_or_refused, sheet, with_beat


def save(name, values, spacing, dtype):
    image = nibabel.Nifti1Image(values, np.diag([spacing] * 3 + [1]))
    image.set_data_dtype(dtype)
    nibabel.save(image, name)
    return name


def findings():
    x, y, _ = 0.25 * np.indices((40, 40, 8)) - 5
    save("ring.nii", (abs(np.hypot(x, y) - 3.5) < 1.1).astype("u1"), 0.25, "u1")
    x, y, _ = np.indices((11, 11, 3)) - 5.0
    fibres = np.stack([-y, x, 0 * x], -1) / np.maximum(np.hypot(x, y), 1)[..., None]
    fibres[abs(np.hypot(x, y) - 3.5) >= 0.8] = 0

    def ring(dtype):
        return sheet(
            grid={"mask": "ring.nii"},
            tissue={"sigma_l": 0.3, "sigma_t": 0.06, "fibres": save("f.nii", fibres, 1, dtype)},
            beat=[{"stimulus": [{"center": [1.5, 5, 1], "radius": 1.5} | PACE]}],
        )

    def last(run):
        return np.nanmax(run["activation_0"])

    right = last(control(ring("f4")))
    yield right_or_refused("int16 fibres, last ms", Run(ring("i2")), last, right, 0.05, "fibre")

    times = control(sheet())["activation_0"]
    hole = np.zeros(times.shape, bool)
    hole[30:, :20] = True

    def job(file):
        return with_beat(sheet(kind="gradient"), observed=file, offset="fit")

    run = Run(job(save("m.nii", np.where(hole, 0, times - 17.3), 0.25, "i2")))
    yield right_or_refused("0 for no time in int16, loss", run, loss, 0, 1e-3, "time-marks")
    np.save("m.npy", np.where(hole, -1, 1000 * times))
    run = Run(job("m.npy:unit=us"))
    yield right_or_refused("-1 for no time in us, loss", run, loss, 0, 1e-3, "time-marks")


main("scaled_marks", findings())
