"""A plain g_kr is 0 in half of a flipped mask. In the control it is 1e-9 there."""

import sys
from pathlib import Path

import adhex
import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere

x, y, _ = np.indices((40, 36, 1))
mask = (x < 28) | (y < 24)
affine = np.diag([-0.25, 0.25, 0.25, 1])
affine[0, 3] = 39 * 0.25
paced = {"stimulus": [sphere(3, 3)]}
job = adhex.Job(
    {
        "kind": "forward",
        "grid": {"spacing": 0.25, "mask": mask},
        "time": {"dt": 0.02, "steps": 2400},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
        "beat": [paced],
    }
)


def flipped(values):
    nibabel.save(nibabel.Nifti1Image(1.0 * values[::-1], affine), "image.nii")
    return Path("image.nii").absolute()


with folder(), adhex.Cluster(threads=1) as cluster:
    g_kr = np.where(x >= 20, 0.153, 1e-9 if CONTROL else 0)
    job = job.replace(
        accept=["orientation"],
        model={"name": "ten-tusscher", "g_kr": g_kr},
        beat=[{"stimulus": [sphere(3, 3, amplitude=50)], "final_state": True}],
    )
    wanted = cluster.run(job).final_state()["v"]
    got = cluster.run(job.replace(grid={"mask": flipped(mask)})).final_state()["v"]
    wrong = np.nanmax(abs(got - wanted))
    said = f"the final voltage is {wrong:.3g} mV off"
print(f"outlines-1 {'FAILS' if wrong else 'holds'}: {said}")
sys.exit(bool(wrong))
