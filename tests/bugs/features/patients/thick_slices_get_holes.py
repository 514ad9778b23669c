"""A mask of the left ventricle's muscle alone, in slices of 10 mm. Each slice is a closed ring of 7
mm. Two slices were taken at another breath, and lie 5 and 6 mm aside.

The simulated wall must have no hole between two slices, or the mask be refused. The control has no
shift."""

import numpy as np
from cases.patient import kit

HEIGHTS = np.arange(-65, 10, 10.0)
shifts = np.zeros((len(HEIGHTS), 2))
if not kit.CONTROL:
    shifts[1], shifts[3] = (0, -5), (6, 0)

with kit.scratch():
    kit.save_stack(
        "labels.nii.gz",
        kit.rings(HEIGHTS, [14, 18, 22, 24.5, 26, 26, 26, 25], 7),
        HEIGHTS,
        shifts=shifts,
    )
    code, said = kit.command("heart", "labels.nii.gz", "--wall", 2, "--out", "case")
    if code:
        assert not kit.CONTROL, said
        kit.verdict("patient-4", False, f"refused: {said}")
    heights = np.arange(HEIGHTS[0], HEIGHTS[-1])
    centres = np.transpose([np.interp(heights, HEIGHTS, way) for way in shifts.T])
    missed = kit.Case("case").open_rays(heights, centres)
    kit.verdict(
        "patient-4",
        missed.mean() > 0.001,
        f"exit 0; {missed.mean():.1%} of the rays from the cavity meet no muscle, and at one "
        f"height {360 * missed.mean(axis=1).max():.0f} degrees of the wall are gone",
    )
