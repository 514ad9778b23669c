"""A beat starts from a depolarised patch, given as a plain array in the grid's order.

Its recording is its own activation map, saved as a NIfTI whose x axis runs backwards. The map is
NaN in the patch, since cells that start above the threshold have no time. The job accepts
`orientation`, which asks for the grid's order, so the loss must be 0. The control saves the map
upright.
"""

import json
import os
import subprocess
from pathlib import Path

import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict

shape = (80, 60, 1)


def run(name, kind, beat, **more):
    keys = {
        "kind": kind,
        "grid": {"shape": shape, "spacing": 0.25},
        "time": {"dt": 0.04, "steps": 2500},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
        "beat": [beat],
    }
    Path(f"{name}.json").write_text(json.dumps(keys | more))
    command = [
        os.environ["ADHEX"],
        "run",
        f"{name}.json",
        "--out",
        name,
        "--json",
        "--threads",
        "2",
    ]
    return json.loads(subprocess.run(command, capture_output=True, text=True).stdout)


with folder():
    patch = np.zeros(shape)
    patch[:8, :8] = 1
    np.save("cells.npy", patch)
    run("truth", "forward", {"initial": {"v": "cells.npy"}})
    times, affine = np.load("truth/activation_0.npy"), np.diag([0.25, 0.25, 0.25, 1])
    if not CONTROL:
        times, patch, affine[0, 0], affine[0, 3] = times[::-1], patch[::-1], -0.25, 79 * 0.25
    np.save("voxels.npy", patch)
    nibabel.save(nibabel.Nifti1Image(times, affine), "map.nii")
    beats = [{"initial": {"v": v}, "observed": "map.nii"} for v in ("cells.npy", "voxels.npy")]
    accepted = run("accepted", "gradient", beats[0], accept=["orientation"])
    # These two may be refused, but must not be answered wrongly.
    plain = [run(f"plain{i}", "gradient", beat) for i, beat in enumerate(beats)]
losses = [result.get("loss", "refused") for result in (accepted, *plain)]
verdict(
    losses[0] == 0 and all(loss in (0, "refused") for loss in losses),
    f"the true loss is 0. With the doubt accepted it is {losses[0]}; without, {losses[1]} for the "
    f"grid's order and {losses[2]} for the voxels'. Notes: {accepted.get('notes')}",
)
