"""An openCARP sheet of 20 x 16 mm, and the commands that take it to a grid and back."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np

COUNTS, EDGE_MM = (81, 65), 0.25
NODES = EDGE_MM * np.indices((*COUNTS, 1)).reshape(3, -1).T
_FIRST = np.arange(len(NODES)).reshape(COUNTS)[:-1, :-1].reshape(-1, 1)
_ROW = COUNTS[1]
TRIANGLES = np.concatenate(
    [_FIRST + np.array(own) for own in ([0, _ROW, _ROW + 1], [0, _ROW + 1, 1])]
)
CENTRES = NODES[TRIANGLES].mean(axis=1)
TO_GRID = "to-grid sheet.pts --thickness 1.5 --site 2 2 0 --out case"


def write_sheet(bath, kept=slice(None)):
    """`bath` and `kept` choose among the triangles."""
    np.savetxt("sheet.pts", 1000 * NODES, "%g", header=str(len(NODES)), comments="")
    rows = [f"Tr {a} {b} {c} 1\n" for a, b, c in TRIANGLES[kept]]
    Path("sheet.elem").write_text(f"{len(rows)}\n{''.join(rows)}")
    np.savetxt("sheet.lon", np.outer(~bath, [1, 0, 0])[kept], "%g", header="1", comments="")


def mesh(words):
    command = [sys.executable, "-m", "adhex.mesh", *words.split()]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def run_and_map():
    """Runs the case, and writes out.*.dat."""
    command = [os.environ["ADHEX_PROGRAM"], "run", "case/job.toml", "--out", "result"]
    subprocess.run(command, capture_output=True, check=True)
    mesh("to-mesh case result --out out.dat").check_returncode()
