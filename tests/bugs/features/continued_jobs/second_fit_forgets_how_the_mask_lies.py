"""A fit has a plain mask that is indexed as its flipped map is. A second fit continues it with
electrodes. A prediction from that one, with the same mask, must repeat its times.

In the control, the map is not flipped.
"""

import adhex
import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere, verdict

BEAT = {"stimulus": [sphere(4, 4)]}
JOB = {"kind": "forward", "time": {"duration": 70}, "tissue": {"sigma_l": 0.3, "sigma_t": 0.12}}
FIT = {"parameters": ["scale"], "bounds": {"scale": [0.3, 1.2]}, "iterations": 1}

with folder(), adhex.Cluster(threads=2) as cluster:
    x, y, z = 0.25 * np.indices((48, 40, 1))
    mask = np.hypot(x - 5.4, y - 5) < 4.6
    job = JOB | {"grid": {"mask": mask, "spacing": 0.25}, "beat": [BEAT]}
    times = cluster.run(job).activation()
    order = 1 if CONTROL else -1
    affine = np.diag([0.25 * order, 0.25, 0.25, 1])
    affine[0, 3] = x[::order][0, 0, 0]
    nibabel.save(nibabel.Nifti1Image(times[::order], affine), "map.nii")
    np.save("mask.npy", mask[::order])
    job |= {"grid": {"mask": "mask.npy"}, "fit": FIT}
    rows = np.stack([x, y, z, times], axis=-1)[np.isfinite(times)][::9]
    for recording in {"observed": "map.nii"}, {"electrodes": rows}:
        fit = cluster.run(job | {"kind": "fit", "beat": [BEAT | recording]})
        job |= {"fit": FIT | {"continue_from": fit}}
    try:
        gap = np.nanmax(np.abs(cluster.run(job).activation() - fit.activation()))
    except adhex.BadInputError as error:
        verdict(False, f"the prediction is refused: {error}")
verdict(gap < 1e-6, f"the prediction is {gap:.2g} ms from the fit")
