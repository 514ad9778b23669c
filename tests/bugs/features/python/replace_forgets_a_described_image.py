"""A job has durations in a flipped NIfTI image, described with time_unit = "s", and a plain mask in
that image's order. It runs rightly. Then `replace` gives it another beat.

The replaced image is dropped with no word, so the mask is mirrored. A JAX function of the job is
refused. Right: the image still orients the mask, as it does if it is in ms. That is the control.
"""

import adhex.jax
import nibabel
import numpy as np
from cases.connectors.kit import CONTROL, SITE, end, job, scratch


def masked(kind, mask, **beat):
    keys = job(kind, **beat) | {"time": {"dt": 0.05, "steps": 7000}}
    keys["grid"]["mask"] = mask
    return adhex.Job(keys)


with scratch(), adhex.Cluster(threads=1) as cluster:
    tissue = np.ones((32, 24, 1), bool)
    tissue[22:, 14:] = tissue[8:12, 10:] = False
    known = cluster.run(masked("forward", tissue, repolarisation=True))
    affine = np.array([[-0.25, 0, 0, 3.75], [0, 0.25, 0, -3], [0, 0, 0.25, 0], [0, 0, 0, 1]])
    nibabel.save(
        nibabel.Nifti1Image(known.apd(0)[::-1] / (1 if CONTROL else 1000), affine), "apd.nii"
    )
    np.save("mask.npy", tissue[::-1])
    durations = "apd.nii" if CONTROL else {"data": "apd.nii", "time_unit": "s"}
    first = masked("gradient", "mask.npy", observed_apd=durations)
    assert cluster.run(first).loss < 1e-9

    beats = [{"stimulus": [SITE | {"center": [0, -2, 0]}]}]
    calls = {
        "replace": lambda: cluster.run(first.replace(kind="forward", beat=beats)).activation(0),
        "apd_maps": lambda: adhex.jax.apd_maps(first, ["sigma_l"], cluster, unreached=np.nan)(0.3)[
            0
        ],
    }
    faults = []
    for name, call in calls.items():
        try:
            if wrong := int((np.isfinite(call()) != tissue).sum()):
                faults.append(f"after {name}, {wrong} cells of the mask are wrong, with no note")
        except adhex.BadInputError as error:
            faults.append(f"{name} is refused: {error}")
end(14, "; ".join(faults), "the mask stays as it was")
