"""A surface folds back on itself, as an appendage lies on an atrium. Its leaves overlap by 20 mm,
1.9 mm apart, and `--thickness` is 2. A front must go the 50 mm round the fold, or `to-grid` must
refuse. In the control the leaves are 4 mm apart."""

import re
from pathlib import Path

import numpy as np
from cases.caveats.kit import CONTROL
from cases.files.probe import Run, last_line, main, mesh_tool, on_nodes, vtk_mesh, write_vtk


def findings():
    radius = 2 if CONTROL else 0.95
    turn = np.linspace(0, np.pi, 7)[1:-1]
    x = np.r_[np.arange(-8, 21), 20 + radius * np.sin(turn), np.arange(20, -1, -1)]
    z = np.r_[np.zeros(29), radius * (1 - np.cos(turn)), np.full(21, 2 * radius)]
    nodes = np.array([[a, y, c] for a, c in zip(x, z, strict=True) for y in range(9)])
    corners = [9 * i + j for i in range(len(x) - 1) for j in range(8)]
    triangles = [t for n in corners for t in ([n, n + 9, n + 10], [n, n + 10, n + 1])]
    write_vtk("fold.vtp", vtk_mesh(nodes, 5, triangles))
    made = mesh_tool("to-grid", "fold.vtp", "--thickness", 2, "--site", -8, 4, 0, "--out", "case")
    if made.returncode != 0:
        yield not CONTROL and made.returncode == 2, last_line(made)
        return
    job = Path("case/job.toml")
    job.write_text(re.sub(r"(?m)^duration = \S+", "duration = 250", job.read_text(), count=1))
    mesh_tool("to-mesh", "case", Run("case/job.toml").out, "--out", "times.vtu")
    time = on_nodes("times.vtu", "activation_0")[-5]
    yield time > 70, f"the other leaf's tip, 50 mm away along the mesh, activates at {time:.1f} ms"


main("thickness_joins_a_fold", findings())
