"""A flipped map covers more than a plain mask, but has a gap. The control has none."""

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
    times = cluster.run(job.replace(grid={"mask": x >= 0})).activation()
    times = np.where((x < 10) & (y >= 26) & (not CONTROL), np.nan, times)
    job = job.replace(kind="gradient", accept="all", beat=[paced | {"observed": flipped(times)}])
    wrong = int((np.isfinite(cluster.run(job).activation()) != mask).sum())
    said = f"{wrong} cells are not as the mask has them"
print(f"outlines-2 {'FAILS' if wrong else 'holds'}: {said}")
sys.exit(bool(wrong))
