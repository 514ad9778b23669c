"""A plain map and a flipped lead field share the mask's outline. The control accepts the doubt."""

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
    times = cluster.run(job).activation()
    job = job.replace(
        kind="gradient",
        accept=["orientation"] if CONTROL else [],
        time={"trace_interval": 0.4},
        signals={"lead_fields": [flipped(mask / (4 + x))]},
        beat=[paced | {"observed": times}],
    )
    try:
        wrong = cluster.run(job).loss > 1e-9
        said = "it runs"
    except adhex.BadInputError as error:
        wrong, said = True, str(error)
print(f"outlines-3 {'FAILS' if wrong else 'holds'}: {said}")
sys.exit(bool(wrong))
