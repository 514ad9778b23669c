"""A fit to an image of 18 MB, on a sheet of 2,200 x 2,200 cells in one block, ran at 1d86bb1. It
must still run, or else `check` must refuse it too. The control has two blocks. It needs 5 GB."""

import tempfile
from pathlib import Path

import nibabel
import numpy as np
from cases.models.own import CONTROL
from cases.numerics.jobs import call, finish

with tempfile.TemporaryDirectory() as folder:
    times = np.hypot(*np.indices((2116, 2116, 1), dtype="f4")[:2]) * np.float32(0.52)
    image = nibabel.Nifti1Image(times, np.diag([0.26, 0.26, 1, 1]))
    image.header.set_xyzt_units("mm")
    nibabel.save(image, file := Path(folder, "map.nii"))
    stimulus = {"center": [0, 0, 0], "radius": 2, "duration": 2, "amplitude": 0.5}
    grid = {"shape": [2200, 2200, 1], "spacing": 0.25, "origin": [0, 0, 0]}
    table = {"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}, "iterations": 0}
    job = {
        "kind": "fit",
        "accept": ["all"],
        "grid": grid | {"blocks": [2 if CONTROL else 1, 1, 1]},
        "time": {"dt": 0.05, "steps": 64},
        "tissue": {"sigma_l": 0.2, "sigma_t": 0.2},
        "beat": [{"observed": str(file), "stimulus": [stimulus]}],
        "fit": table | {"coarse": False, "screen": False},
    }
    checked, done = call("check", job), call("run", job, "--threads", "2")
finish(
    done.code == 0 or checked.code == 2,
    f"check ends with {checked.code}, and run with {done.code}: {done.info.get('error')}",
)
