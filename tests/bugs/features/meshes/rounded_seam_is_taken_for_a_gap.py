"""A tube from `linspace(0, 2 pi)`, whose seam's nodes are 2e-15 mm apart, is given a thickness.
The control rounds the nodes, so that those are equal."""

import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.files.probe import last_line, mesh_tool, vtk_mesh, write_vtk

angle, z = np.meshgrid(np.linspace(0, 2 * np.pi, 41), np.arange(12.0), indexing="ij")
nodes = np.stack([8 * np.cos(angle), 8 * np.sin(angle), z], -1).reshape(-1, 3)
corners = [12 * i + j for i in range(40) for j in range(11)]
triangles = [t for n in corners for t in ([n, n + 12, n + 13], [n, n + 13, n + 1])]
with folder():
    write_vtk("tube.vtp", vtk_mesh(nodes.round(5) + 0.0 if CONTROL else nodes, 5, triangles))
    made = mesh_tool("to-grid", "tube.vtp", "--thickness", 2, "--site", 8, 0, 3, "--out", "case")
verdict(made.returncode == 0, last_line(made))
