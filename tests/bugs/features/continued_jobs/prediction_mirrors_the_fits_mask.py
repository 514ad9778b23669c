"""A fit has a plain mask that is indexed as its flipped map is. A prediction is written as
fitting.md says: a copy of the job, with a beat that has no recording. It must repeat the fit's
times. In the control, the map is not flipped."""

import sys

import adhex
import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere

BEAT = {"stimulus": [sphere(4, 4)]}
JOB = {"kind": "forward", "time": {"duration": 70}, "tissue": {"sigma_l": 0.3, "sigma_t": 0.12}}
FIT = {"parameters": ["scale"], "bounds": {"scale": [0.3, 1.2]}, "iterations": 2}


def finding(cluster):
    x, y, _ = 0.25 * np.indices((48, 40, 1))
    mask = np.hypot(x - 5.4, y - 5) < 4.6
    times = cluster.run(JOB | {"grid": {"mask": mask, "spacing": 0.25}, "beat": [BEAT]})
    order = 1 if CONTROL else -1
    affine = np.diag([0.25 * order, 0.25, 0.25, 1])
    affine[0, 3] = x[::order][0, 0, 0]
    nibabel.save(nibabel.Nifti1Image(times.activation()[::order], affine), "map.nii")
    np.save("mask.npy", mask[::order])
    job = JOB | {"grid": {"mask": "mask.npy"}}
    fit = cluster.run(job | {"kind": "fit", "beat": [BEAT | {"observed": "map.nii"}], "fit": FIT})
    fit.save("fit")
    try:
        again = cluster.run(job | {"beat": [BEAT], "fit": FIT | {"continue_from": "fit"}})
    except adhex.BadInputError as error:
        return False, f"the prediction is refused: {error}"
    gap = np.nanmax(np.abs(again.activation() - fit.activation()))
    return gap < 1e-6, f"the prediction is {gap:.2g} ms from the fit"


with folder(), adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-8 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
