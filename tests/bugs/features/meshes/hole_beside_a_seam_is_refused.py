"""A sheet is made of two halves that touch but share no vertices. A round hole of bath lies wholly
in one half, and its edge is 2 mm from the seam, so it parts nothing. `to-grid` must take the mesh.
The control has that hole 7 mm from the seam."""

from pathlib import Path

import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.mesh_kit import CENTRES, NODES, TO_GRID, TRIANGLES, mesh, write_sheet

with folder():
    x, y, _ = CENTRES.T
    write_sheet(np.hypot(x - (17 if CONTROL else 12), y - 8) < 1)
    used, corners = np.unique(TRIANGLES + len(NODES) * (x[:, None] > 9), return_inverse=True)
    places = NODES[used % len(NODES)] + np.outer(used >= len(NODES), [0, 0.1, 0])
    np.savetxt("sheet.pts", 1000 * places, "%g", header=str(len(used)), comments="")
    rows = [f"Tr {a} {b} {c} 1\n" for a, b, c in corners.reshape(-1, 3)]
    Path("sheet.elem").write_text(f"{len(rows)}\n{''.join(rows)}")
    done = mesh(TO_GRID)
verdict(done.returncode == 0, done.stderr.strip()[-160:] if done.returncode else "it is taken")
