"""A sheet is made of two halves that touch but share no vertices. A line of bath runs along most of
that seam, so a front must go round it, or else the mesh be refused. The control has no such line,
and the front must then cross."""

from pathlib import Path

import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.mesh_kit import CENTRES, NODES, TO_GRID, TRIANGLES, mesh, run_and_map, write_sheet

with folder():
    x, y, _ = CENTRES.T
    write_sheet((x > 9) & (x < 9.25) & (y < (0 if CONTROL else 13)))
    used, corners = np.unique(TRIANGLES + len(NODES) * (x[:, None] > 9), return_inverse=True)
    places = NODES[used % len(NODES)] + np.outer(used >= len(NODES), [0, 0.1, 0])
    np.savetxt("sheet.pts", 1000 * places, "%g", header=str(len(used)), comments="")
    rows = [f"Tr {a} {b} {c} 1\n" for a, b, c in corners.reshape(-1, 3)]
    Path("sheet.elem").write_text(f"{len(rows)}\n{''.join(rows)}")
    if mesh(TO_GRID).returncode == 2:
        verdict(not CONTROL, "the mesh is refused")
    run_and_map()
    times = np.loadtxt("out.activation_0.dat")
    before, behind = (times[np.linalg.norm(places - [x, 2, 0], axis=1).argmin()] for x in (8, 11))
verdict(
    (0 < behind - before < 30) == CONTROL, f"{before:.1f} ms before it, and {behind:.1f} behind"
)
