"""A NIfTI mask with a qform states its flip of x as a negative voxel size. Its voxels are 0.25
mm wide, as nibabel reads them, or the file is refused. The control leaves the size positive."""

import logging
import struct
import sys

import nibabel
import numpy as np
from cases.files.probe import Run, main, right_or_refused, sheet

logging.disable(logging.WARNING)


def findings():
    image = nibabel.Nifti1Image(np.ones((40, 32, 6), "u1"), None)
    image.set_qform(np.diag([0.25, 0.25, 0.25, 1]), 1)
    nibabel.save(image, "mask.nii")
    if "control" not in sys.argv[1:]:
        with open("mask.nii", "r+b") as file:
            file.seek(80)  # pixdim[1]
            file.write(struct.pack("<f", -0.25))
    assert nibabel.load("mask.nii").affine[0, 0] == 0.25
    job = sheet(duration=100) | {"grid": {"mask": "mask.nii"}}
    job["beat"][0]["stimulus"][0]["center"] = [0, 1, 0]

    def spacing(run):
        return run.summary["job"]["spacing"][0]

    yield right_or_refused(
        "the spacing along x", Run(job), spacing, 0.25, 1e-9, "pixdim|voxel|negative"
    )


main("negative_voxel_size", findings())
