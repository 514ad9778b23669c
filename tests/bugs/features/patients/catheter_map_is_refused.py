"""The tutorial says to give a catheter's map as the beat's `observed`. That key is added to the
`fit.toml` of `adhex.heart`.

The job must be accepted, unless the tutorial says to remove `site_region`. The control removes it.
"""

import os
import subprocess
from pathlib import Path

import nibabel
import numpy as np
from cases.patient import kit

is_told = "site_region" in Path("docs/ecg-to-prediction.md").read_text()
with kit.scratch():
    kit.save_beat(kit.small_patient())
    lining = nibabel.load("case/endocardium.nii.gz")
    cells = np.random.default_rng(0).permutation(np.argwhere(lining.get_fdata() > 0))[:150]
    times = np.load("true/activation_0.npy")[tuple(cells.T)]
    kit.save_table(
        "case/map.csv",
        ["x", "y", "z", "lat"],
        [*nibabel.affines.apply_affine(lining.affine, cells).T, times],
    )
    job = (
        Path("case/fit.toml")
        .read_text()
        .replace("observed_signals", 'observed = "map.csv"\nobserved_signals')
    )
    Path("case/fit.toml").write_text(
        job.replace("site_region", "# site_region") if kit.CONTROL or is_told else job
    )
    done = subprocess.run(
        [os.environ["ADHEX"], "check", "case/fit.toml"], capture_output=True, text=True
    )
    kit.verdict("patient-18", done.returncode, f"exit {done.returncode} {done.stderr.strip()}")
