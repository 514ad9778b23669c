"""A plain mask in the grid's order lacks a corner. The only image is a flipped lead field.

That is 0 in the opposite corner, which signals.md allows. The job accepts `orientation`, which asks
for the grid's order. In the control the lead field is nowhere 0.
"""

import sys

import adhex
import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere

shape = (40, 36, 1)
x, y, _ = np.indices(shape)
mask = (x < 28) | (y < 24)
lead = np.where((x < 10) & (y >= 26) & (not CONTROL), 0, 1 / (4 + 0.25 * x))
affine = np.diag([-0.25, 0.25, 0.25, 1])
affine[0, 3] = 39 * 0.25
with folder(), adhex.Cluster(threads=1) as cluster:
    nibabel.save(nibabel.Nifti1Image(lead[::-1], affine), "lead.nii")
    result = cluster.run(
        {
            "kind": "forward",
            "accept": ["orientation"],
            "grid": {"shape": shape, "spacing": 0.25, "mask": mask},
            "time": {"dt": 0.04, "steps": 1400, "trace_interval": 0.4},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
            "signals": {"lead_fields": ["lead.nii"]},
            "beat": [{"stimulus": [sphere(3, 3)]}],
        }
    )
wrong = int((np.isfinite(result.activation(0)) != mask).sum())
print(
    f"mirrors-3 {'FAILS' if wrong else 'holds'}: {wrong} cells are not as the mask has them; "
    f"notes: {result.info['notes']}"
)
sys.exit(bool(wrong))
