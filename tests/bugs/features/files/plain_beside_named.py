"""A plain array that was made from a netCDF or HDF5 mask whose axes are reversed or swapped."""

import numpy as np
from cases.files.probe import Run, control, main, right_or_refused, sheet, write_named


def findings():
    x, sigma = 0.25 * np.arange(48), np.full((48, 48), 0.12)
    sigma[16:32, 6:18] = 0.05

    def job(file):
        return sheet(
            duration=70.0, grid={"mask": "d.h5:mask"}, tissue={"sigma_l": 0.3, "sigma_t": file}
        )

    for what, axes, stored in (
        ("y falls", {"x": x, "y": x[::-1]}, sigma[:, ::-1]),
        ("axes y, x", {"y": x, "x": x}, sigma.T),
    ):
        write_named("d.h5", axes, mask=np.ones((48, 48), "u1"), sigma=stored)
        np.save("plain.npy", stored)
        right = control(job("d.h5:sigma"))["activation_0"]

        def error(run, right=right):
            return np.abs(run["activation_0"] - right).max()

        yield right_or_refused(
            f"{what}, ms off", Run(job("plain.npy")), error, 0, 1e-9, "orientation"
        )


main("plain_beside_named", findings())
