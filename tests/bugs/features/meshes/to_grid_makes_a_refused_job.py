"""`to-grid` makes a wall of 3 mm round points that are at most 2.2 mm apart, at its default
spacing. If it succeeds, its job must pass `adhex check`. The control has a wall of 4 mm."""

import os
import subprocess
import sys

import numpy as np
from cases.fits.common import main
from cases.lab.common import CONTROL


def findings(_cluster):
    points = np.random.default_rng(1200).normal(size=(1200, 3))
    points *= 15 / np.linalg.norm(points, axis=1)[:, None]
    rows = np.column_stack([points, 15 * np.arccos(points[:, 2] / 15) / 0.7])
    np.savetxt("map.csv", rows, "%.3f", ",", header="x,y,z,lat", comments="")
    words = (
        f"-m adhex.mesh to-grid map.csv --thickness {4 if CONTROL else 3} --electrodes map.csv "
        f"--out case"
    )
    made = subprocess.run([sys.executable, *words.split()], capture_output=True, text=True)
    if made.returncode != 0:
        yield made.returncode == 2 and not CONTROL, f"to-grid says: {made.stderr.strip()}"
        return
    checked = subprocess.run(
        [os.environ["ADHEX"], "check", "case/job.toml"], capture_output=True, text=True
    )
    yield (
        checked.returncode == 0,
        f"to-grid exits with 0, and check with {checked.returncode} {checked.stderr.strip()}",
    )


main(findings)
