"""A file of conductivities states mS/cm in a title, a variable or an attribute of the file.

The same forms convert a recording. For a field they are dropped, so the tissue conducts ten times
too well. Right: the unit is used, or the file is refused. The control has the unit as the dataset's
own attribute."""

import h5py
import numpy as np
from cases.connectors.kit import CONTROL, array, job, judge, loss, run, scratch, table
from scipy.io import savemat


def with_sigma(kind, sigma, **beat):
    keys = job(kind, **beat) | {"tissue": {"sigma_l": sigma, "sigma_t": 0.05}}
    return keys | {"time": {"dt": 0.02, "steps": 3000}}


with scratch():
    np.save("times.npy", array(run(with_sigma("forward", 0.08)), "activation_0"))
    stored = np.full((32, 24), 0.8)
    savemat("sigma.mat", {"sigma": stored, "units": "mS/cm"})
    with h5py.File("sigma.h5", "w") as file:
        file["sigma"] = stored
        (file["sigma"] if CONTROL else file).attrs["units"] = "mS/cm"
    files = ["sigma.h5", "sigma.mat:sigma", table("sigma.csv", ["# units: mS/cm"], stored)]
    files = files[:1] if CONTROL else files
    judge(10, {file: loss(with_sigma("gradient", file, observed="times.npy")) for file in files})
