"""Two beats were mapped on opposite halves of a sheet. One map is a flipped NIfTI, and the other a
plain array in the grid's order, for which the doubt is accepted. In the control the halves differ
in width."""

import adhex
import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere, verdict

job = adhex.Job(
    {
        "kind": "forward",
        "accept": ["orientation"],
        "grid": {"shape": [40, 36, 1], "spacing": 0.25},
        "time": {"dt": 0.025, "steps": 2000},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
        "beat": [paced := {"stimulus": [sphere(4, 0)]}],
    }
)
x = np.indices((40, 36, 1))[0]
affine = np.diag([-0.25, 0.25, 0.25, 1])
affine[0, 3] = 39 * 0.25
with folder() as root, adhex.Cluster(threads=1) as cluster:
    times = cluster.run(job).activation()
    left = np.where(x < (16 if CONTROL else 20), times, np.nan)
    right = np.where(x >= 20, times, np.nan)
    nibabel.save(nibabel.Nifti1Image(right[::-1], affine), "right.nii")
    beats = [paced | {"observed": left}, paced | {"observed": root / "right.nii"}]
    result = cluster.run(job.replace(kind="gradient", beat=beats))
verdict(result.loss < 1e-12, f"a loss of {result.loss:.3g} for 0; {result.info['notes'][:1]}")
