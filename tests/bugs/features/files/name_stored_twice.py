"""A corrected map is appended to a .mat or .npz file under its old name. SciPy and NumPy read
the later one. So does adhex, or it refuses the file. The control appends it under a new name."""

import sys
import warnings
import zipfile

import numpy as np
import scipy.io
from cases.files.probe import Run, control, loss, main, right_or_refused, sheet, with_beat

NAME = "corrected" if "control" in sys.argv[1:] else "lat"
warnings.simplefilter("ignore")


def findings():
    job = sheet((48, 40, 1))
    times = control(job)["activation_0"][:, :, 0]
    with open("case.mat", "wb") as file:
        scipy.io.savemat(file, {"lat": 1.1 * times})
        scipy.io.savemat(file, {NAME: times})
    np.savez("case.npz", lat=1.1 * times)
    with zipfile.ZipFile("case.npz", "a") as archive, archive.open(f"{NAME}.npy", "w") as file:
        np.save(file, times)
    for name, load in ("case.mat", scipy.io.loadmat), ("case.npz", np.load):
        assert np.array_equal(load(name)[NAME], times)
        run = Run(with_beat(job, observed=f"{name}:{NAME}") | {"kind": "gradient"})
        yield right_or_refused(
            f"the loss with {name}:{NAME}",
            run,
            loss,
            0,
            1e-9,
            "twice|two|several|more than|duplicate|same name",
        )


main("name_stored_twice", findings())
