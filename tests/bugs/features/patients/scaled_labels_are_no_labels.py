"""Labels of 200, 500, 600 and 2221 were held as floats, and saved by nibabel under a header of
16-bit integers. It scales them, so they come back up to 0.02 off, which is half a stored step.

They must be rounded and taken. The control stores them as integers."""

import nibabel
import numpy as np
from cases.reported import kit

with kit.scratch():
    x, y, z = np.indices((88, 64, 60)) - np.reshape([32, 32, 48], (3, 1, 1, 1))
    labels = np.zeros(x.shape, np.int16 if kit.CONTROL else float)
    for label, middle, a, b, c in [
        (600, 14, 26, 18, 28),
        (200, 0, 24, 24, 40),
        (500, 0, 15, 15, 31),
    ]:
        labels[(((x - middle) / a) ** 2 + (y / b) ** 2 + (z / c) ** 2 < 1) & (z < 6)] = label
    labels[(labels == 200) & (x < -15)] = 2221
    nibabel.save(nibabel.Nifti1Image(labels, np.eye(4), dtype=np.int16), "labels.nii")
    stored = np.unique(nibabel.load("labels.nii").get_fdata()).round(3)
    words = ["--wall", 200, 2221, "--lv", 500, "--rv", 600, "--spacing", 1.5, "--mirrored", "no"]
    code, said = kit.command("heart", "labels.nii", *words, "--out", "case")
    kit.verdict(
        "reported-12",
        code,
        f"the labels are {stored.tolist()}; exit {code}: {said.splitlines()[0]}",
    )
