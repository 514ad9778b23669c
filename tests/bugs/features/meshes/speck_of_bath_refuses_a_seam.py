"""A sheet is made of two halves that touch but share no vertices, which `to-grid` joins.

A few elements in a corner, far from the seam, are bath. The mesh must still be taken, as in the
control, which has no bath.
"""

from pathlib import Path

import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.mesh_kit import CENTRES, NODES, TO_GRID, TRIANGLES, mesh, write_sheet

with folder():
    write_sheet((CENTRES[:, 0] > 19.5) & (CENTRES[:, 1] > (16 if CONTROL else 15.5)))
    used, corners = np.unique(TRIANGLES + len(NODES) * (CENTRES[:, :1] > 9), return_inverse=True)
    places = NODES[used % len(NODES)] + np.outer(used >= len(NODES), [0, 0.1, 0])
    np.savetxt("sheet.pts", 1000 * places, "%g", header=str(len(used)), comments="")
    rows = [f"Tr {a} {b} {c} 1\n" for a, b, c in corners.reshape(-1, 3)]
    Path("sheet.elem").write_text(f"{len(rows)}\n{''.join(rows)}")
    done = mesh(TO_GRID)
verdict(done.returncode == 0, f"to-grid exits with {done.returncode}: {done.stderr[-250:]!r}")
