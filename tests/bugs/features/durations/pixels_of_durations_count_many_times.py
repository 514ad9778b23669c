"""A camera's map of durations has 16 x 12 pixels, each of 3 x 3 cells, and white noise.

A fit treats each pixel as one electrode. So it must list 192 points, and find no pattern in the
residuals of the true model. The control gives the same pixels as a table of electrodes.
"""

import json
from pathlib import Path

import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.kit import BEAT, SHAPE, SHEET, SPACING, command, simulated

with folder():
    pixels = np.random.default_rng(0).normal(simulated().apd()[1::3, 1::3], 5)
    affine = np.diag([3 * SPACING, 3 * SPACING, SPACING, 1])
    affine[:2, 3] = SPACING
    nibabel.save(nibabel.Nifti1Image(pixels, affine), "apd.nii")
    centres = SPACING * np.indices(SHAPE)[:, 1::3, 1::3].reshape(3, -1).T
    rows = np.column_stack([centres, pixels.ravel()])
    np.savetxt("apd.csv", rows, "%.4f", ",", header="x,y,z,apd", comments="")
    keys = SHEET | {
        "kind": "fit",
        "grid": SHEET["grid"] | {"origin": [0, 0, 0]},
        "beat": [BEAT | {"observed_apd": "apd.csv" if CONTROL else "apd.nii"}],
        "fit": {"parameters": ["tau_close"], "bounds": {"tau_close": [50, 300]}, "held_out": 0.2},
    }
    command(keys, "fit").check_returncode()
    points = len(Path("fit/residuals_repolarisation_0.csv").read_text().splitlines()) - 1
    said = json.loads(Path("fit/result.json").read_text())["verdict"]
    trust = np.median(np.load("fit/trust.npy"))
    verdict(
        points == pixels.size and "pattern" not in said,
        f"{pixels.size} pixels are {points} points, and the trust is {trust:.2f}. {said[:185]}",
    )
