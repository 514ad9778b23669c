"""A plain mask is in the grid's order. `fit.regions` is a flipped image, whose label 0 is a corner.

That corner is taken for no tissue, and for proof that the mask is flipped too. Right: the mask
stays, or the job is refused for its orientation. The control labels the corner 2."""

import nibabel
import numpy as np
from cases.connectors.kit import CONTROL, array, as_fit, end, job, run, scratch, table, truth

with scratch():
    points = truth()[1]
    tissue = np.ones((32, 24, 1), bool)
    tissue[22:, 14:] = False
    np.save("mask.npy", tissue)
    labels = np.ones(tissue.shape)
    labels[:10, 14:] = 2 if CONTROL else 0
    affine = np.array([[-0.25, 0, 0, 3.75], [0, 0.25, 0, -3], [0, 0, 0.25, 0], [0, 0, 0, 1]])
    nibabel.save(nibabel.Nifti1Image(labels[::-1], affine), "regions.nii")
    recorded = table("points.csv", ["x,y,z,lat"], points[points[:, 1] < 0])
    keys = as_fit(job(observed=recorded), iterations=1, regions="regions.nii")
    keys["grid"]["mask"] = "mask.npy"
    result = run(keys)
    wrong = result and int((np.isfinite(array(result, "sigma_l")) != tissue).sum())
end(
    25,
    wrong and f"the fit ran on a mirrored mask, with {wrong} wrong cells",
    "the mask is not mirrored",
)
