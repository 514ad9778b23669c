"""A left ventricle with a wall of 8 mm and no trabeculae, in slices of 10 mm. Each contour is off
by a smooth error of 1.3 mm, which is less than a pixel, as contours that are drawn by hand are.

The depth must be 0 only at the endocardium, and the helix must fall through the whole wall. The
control has exact contours."""

import numpy as np
from cases.patient import kit

HEIGHTS = np.arange(-75, 10, 10.0)

with kit.scratch():
    label_of = kit.rings(
        HEIGHTS, [0, 11, 18, 22, 24.5, 26, 26, 26, 25], 8, 0 if kit.CONTROL else 1.3
    )
    kit.save_stack("labels.nii.gz", label_of, HEIGHTS)
    cases = []
    for name, options in ("default", []), ("compact", ["--compact"]):
        code, said = kit.command(
            "heart", "labels.nii.gz", "--wall", 2, "--lv", 3, "--out", name, *options
        )
        assert code == 0, said
        cases.append(kit.Case(name))
    case, compact = cases
    inside = kit.ndimage.distance_transform_edt(case.mask, case.affine[0, 0])[case.mask] > 2
    buried = (case.field("depth")[inside] < 0.02).mean()
    cosines = abs((case.field("fibres") * compact.field("fibres")).sum(axis=1))
    turned = (cosines < np.cos(np.radians(20))).mean()
    kit.verdict(
        "patient-5",
        buried > 0.005 or turned > 0.02,
        f"{buried:.1%} of the cells over 2 mm inside the wall have the endocardium's depth; "
        f"{turned:.1%} of all fibres are over 20 degrees from those of --compact",
    )
