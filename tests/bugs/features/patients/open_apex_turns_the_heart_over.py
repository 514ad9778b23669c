"""A short-axis stack ends before the apex, and its last cavity is a little wider than its first, as
with a dilated apex, or a first slice near the valve. The image lies as usual in RAS, and the right
ventricle is widest at the base.

The base must be found at the base, or the image be refused. In the control the last cavity is the
narrower."""

import numpy as np
from cases.patient import kit

HEIGHTS = np.arange(-65, 10, 10.0)
INNER = [14 if kit.CONTROL else 24, 26, 27, 27, 27, 26, 25, 20]


def label_of(x, y, z):
    labels = kit.rings(HEIGHTS, INNER, 7)(x, y, z)
    is_right = ((x - 18) / 45) ** 2 + (y / 34) ** 2 + ((z - 10) / 70) ** 2 < 1
    return np.where((labels == 0) & is_right, kit.RV, labels)


with kit.scratch():
    kit.save_stack("labels.nii.gz", label_of, HEIGHTS)
    code, said = kit.command(
        "heart",
        "labels.nii.gz",
        "--wall",
        2,
        "--lv",
        3,
        "--rv",
        1,
        "--spacing",
        1.4,
        "--out",
        "case",
    )
    if code:
        assert not kit.CONTROL, said
        kit.verdict("patient-1", False, f"refused: {said}")
    case = kit.Case("case")
    sinus, paced = ((case.sites(job)[:, 2] + 70) / 80 for job in ("job", "paced"))
    v1, left_leg = case.electrodes()[[3, 2]] @ kit.LIE.T - case.places.mean(axis=0) @ kit.LIE.T
    kit.verdict(
        "patient-1",
        paced[0] > 0.5 or sinus.mean() < 0.5,
        f"exit 0; from 0 at the apex to 1 at the base, the right apex's pacing site is at "
        f"{paced[0]:.2f} and the sinus sites at "
        f"{sinus.mean():.2f}; V1 lies {v1[1]:.0f} mm in front of the heart, and the left leg "
        f"{-left_leg[2]:.0f} mm below it",
    )
