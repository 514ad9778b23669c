"""A table of points on a curved sheet of 20 x 9 mm has the header id,px,py,pz. `to-grid` must
make the tissue of the last three columns, or refuse the table with exit code 2. The control has
the header id,x,y,z."""

import subprocess
import sys
import tempfile

import numpy as np
from cases.hints.kit import run_file, sound
from cases.models.own import CONTROL
from cases.numerics.jobs import finish

points = np.array(
    [(x, y, 0.02 * (x - 10) ** 2) for x in np.arange(0, 20, 1.5) for y in np.arange(0, 10, 1.5)]
)
with tempfile.TemporaryDirectory() as root:
    np.savetxt(
        f"{root}/points.csv",
        np.column_stack([np.arange(len(points)) + 1, points]),
        fmt="%g",
        delimiter=",",
        comments="",
        header="id,x,y,z" if CONTROL else "id,px,py,pz",
    )
    made = subprocess.run(
        [
            sys.executable,
            "-m",
            "adhex.mesh",
            "to-grid",
            f"{root}/points.csv",
            "--thickness",
            "4",
            "--site",
            "0",
            "0",
            "2",
            "--out",
            f"{root}/case",
        ],
        capture_output=True,
        text=True,
        timeout=200,
    )
    if made.returncode == 2 and not CONTROL:
        finish(True, f"it is refused: {made.stderr.strip()}")
    assert made.returncode == 0, made.stderr
    result = run_file(f"{root}/case/job.toml", f"{root}/out")
    tissue = np.argwhere(np.load(f"{root}/case/mask.npy"))
extent = np.ptp(tissue, axis=0) * sound(result).info["job"]["spacing"]
finish(
    np.allclose(extent, np.ptp(points, axis=0) + 4, atol=2),
    f"to-grid and run exit with 0; the tissue is {extent.round().tolist()} mm across, and the "
    f"points with their wall {(np.ptp(points, axis=0) + 4).round().tolist()}; "
    f"{result.info['unactivated']} cells never activate",
)
