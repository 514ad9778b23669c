"""A fit holds out a fifth of a camera's map of durations, with pixels of 3 x 3 cells.

files.md promises `held_out_0` for "the map of activation times, or else of repolarisation". The
control fits such a map of activation times.
"""

from pathlib import Path

import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.kit import BEAT, SHEET, SPACING, command, simulated

with folder():
    truth = simulated().activation() if CONTROL else simulated().apd()
    affine = np.diag([3 * SPACING, 3 * SPACING, SPACING, 1])
    affine[:2, 3] = SPACING
    pixels = np.random.default_rng(0).normal(truth[1::3, 1::3], 0.5)
    nibabel.save(nibabel.Nifti1Image(pixels, affine), "map.nii")
    bounds = {"scale": [0.5, 2]} if CONTROL else {"tau_close": [50, 300]}
    keys = SHEET | {
        "kind": "fit",
        "grid": SHEET["grid"] | {"origin": [0, 0, 0]},
        "beat": [BEAT | {"observed" if CONTROL else "observed_apd": "map.nii"}],
        "fit": {"parameters": list(bounds), "bounds": bounds, "held_out": 0.2, "iterations": 2},
    }
    command(keys, "fit").check_returncode()
    arrays = sorted(path.stem for path in Path("fit").glob("*.npy"))
    verdict("held_out_0" in arrays, f"the result has {arrays}")
