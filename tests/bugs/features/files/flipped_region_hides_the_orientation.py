"""A job's only image is a stimulus's region, stored with x flipped. sigma.npy was made from the
same voxels, and has a scar away from the stimulus. The manual promises the doubt `orientation`
or the voxels' order. In the control the image is a mask of the whole slab, and the doubt comes."""

import nibabel
import numpy as np
from cases.callers.kit import command, write
from cases.clients.desk import CONTROL, scratch, small, verdict

shape, faults = (40, 24, 4), []


def flipped(name, values):
    affine = np.diag([-0.25, 0.25, 0.25, 1])
    affine[0, 3] = 0.25 * (shape[0] - 1)
    nibabel.save(nibabel.Nifti1Image(values[::-1], affine), name)
    return name


with scratch():
    sigma, paced = np.full(shape, 0.3), np.zeros(shape)
    sigma[10:16, 4:20], paced[:5] = 0.1, 1
    np.save("sigma.npy", np.asarray(nibabel.load(flipped("sigma.nii", sigma)).dataobj))
    stimulus = {"region": flipped("paced.nii", paced), "duration": 2, "amplitude": 0.5}
    grid = {"mask": flipped("mask.nii", np.ones(shape))} if CONTROL else {}
    for name in ("sigma.nii", "sigma.npy"):
        job = small(
            shape,
            kind="forward",
            grid=grid,
            time={"steps": 800},
            tissue={"sigma_l": name},
            beat=[{"stimulus": [stimulus]}],
        )
        code, result = command(
            "run", write("job.json", job.keys), "--out", name[-3:], "--threads", 1
        )
    if code == 0:
        off = np.abs(np.load("npy/activation_0.npy") - np.load("nii/activation_0.npy")).max()
        faults += [
            f"the scar is mirrored, and the map {off:.1f} ms off, with exit code 0 and the notes "
            f"{result['notes']}"
        ] * int(off > 0)
    assert code in (0, 2)
verdict(faults, "the array is read as the voxels are, or doubted")
