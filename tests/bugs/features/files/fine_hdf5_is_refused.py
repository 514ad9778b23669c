"""A plain array with the shape of a flipped mask's voxels is indexed as they are. As float32 in
HDF5 it is refused if the grid is stated and coarser. The control saves the same values as .npy."""

import h5py
import nibabel
import numpy as np
from cases.files.probe import Run, main, sheet
from cases.readers.kit import CONTROL


def findings():
    affine = np.diag([-0.1, 0.1, 0.1, 1])
    affine[0, 3] = 17.9
    nibabel.save(nibabel.Nifti1Image(np.ones((180,) * 3, "u1"), affine), "mask.nii")
    sigma = np.full((180,) * 3, 0.3, "f4")
    np.save("sigma.npy", sigma)
    with h5py.File("sigma.h5", "w") as file:
        file["sigma"] = sigma
    keys = sheet(accept=["coarse-grid"])
    keys["grid"] = {"shape": [36, 36, 36], "spacing": 0.5, "mask": "mask.nii"}
    keys["tissue"]["sigma_l"] = "sigma.npy" if CONTROL else "sigma.h5"
    run = Run(keys, command="check")
    yield run.code == 0, f"check exits with {run.code}: {run.error}"


main("fine_hdf5_is_refused", findings())
