"""A plain mask in the grid's order lacks a corner. The only image is a flipped initial state.

Its gate `h` is 0 in a refractory patch in the opposite corner. The job accepts `orientation`, which
asks for the grid's order. In the control the patch has 1e-9.
"""

import sys

import adhex
import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere

shape = (40, 36, 1)
x, y, _ = np.indices(shape)
mask = (x < 28) | (y < 24)
gate = np.where((x < 10) & (y >= 26), 1e-9 if CONTROL else 0.0, 1.0)
affine = np.diag([-0.25, 0.25, 0.25, 1])
affine[0, 3] = 39 * 0.25
with folder(), adhex.Cluster(threads=1) as cluster:
    nibabel.save(nibabel.Nifti1Image(gate[::-1], affine), "h.nii")
    result = cluster.run(
        {
            "kind": "forward",
            "accept": ["orientation"],
            "grid": {"shape": shape, "spacing": 0.25, "mask": mask},
            "time": {"dt": 0.04, "steps": 1400},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
            "beat": [{"stimulus": [sphere(3, 3)], "initial": {"h": "h.nii"}, "final_state": True}],
        }
    )
wrong = int((np.isfinite(result.final_state(0)["h"]) != mask).sum())
print(
    f"mirrors-4 {'FAILS' if wrong else 'holds'}: {wrong} cells are not as the mask has them; "
    f"notes: {result.info['notes']}"
)
sys.exit(bool(wrong))
