"""The manual says of job.replace() that "the grid stays". The first image gives the grid, and is
replaced by its own value, beside a coarser image of fibres. In the control the fibres are
numbers."""

import adhex
import nibabel
import numpy as np
from cases.clients.desk import CONTROL, STIMULUS, or_refused, scratch, verdict


def image(name, values, spacing):
    affine = np.diag([spacing, spacing, spacing, 1])
    affine[:3, 3] = (spacing - 0.25) / 2
    nibabel.save(nibabel.Nifti1Image(values, affine), name)
    return name


faults = []
with scratch(), adhex.Cluster(threads=1) as local:
    fibres = (
        [1, 0, 0]
        if CONTROL
        else image("fibres.nii", np.broadcast_to([1.0, 0, 0], (10, 6, 4, 3)).copy(), 0.5)
        + ":axes=RAS"
    )
    electrodes = np.array(
        [[1, 1, 0.5, 3], [2, 1, 0.5, 5], [2.5, 2, 0.5, 7], [4, 1, 0.5, 11], [2.2, 2.2, 0.5, 7]]
    )
    job = adhex.Job(
        {
            "kind": "gradient",
            "time": {"dt": 0.05, "steps": 400},
            "tissue": {
                "sigma_l": image("sigma.nii", np.full((20, 12, 8), 0.3), 0.25),
                "sigma_t": 0.1,
                "fibres": fibres,
            },
            "beat": [
                {"observed": electrodes, "stimulus": [STIMULUS | {"center": [0.5, 0.5, 0.5]}]}
            ],
        }
    )
    first, second = (
        local.run(job),
        or_refused(lambda: local.run(job.replace(tissue={"sigma_l": 0.3}))),
    )
    grids = [
        [result.info["job"][key] for key in ("shape", "spacing", "origin")]
        for result in (first, second)
        if result
    ]
    if grids[0] != grids[-1]:
        faults.append(
            f"the grid {grids[0]} becomes {grids[1]}, and the loss {first.loss:.4f} becomes "
            f"{second.loss:.4f}; notes: {second.info['notes']}"
        )
verdict(faults, "the grid stays")
