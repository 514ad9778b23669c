"""Two separate sheets lie 1.9 mm apart, and `--thickness` is 2. They must stay apart, or `to-grid`
must refuse. In the control they are 4 mm apart."""

import numpy as np
from cases.caveats.kit import CONTROL
from cases.files.probe import last_line, main, mesh_tool, vtk_mesh, write_vtk
from scipy import ndimage


def findings():
    nodes = np.argwhere(np.ones((2, 12, 9)))[:, ::-1] * [1, 1, 4 if CONTROL else 1.9]
    corners = [108 * k + 9 * i + j for k in range(2) for i in range(11) for j in range(8)]
    triangles = [t for n in corners for t in ([n, n + 9, n + 10], [n, n + 10, n + 1])]
    write_vtk("two.vtp", vtk_mesh(nodes.astype(float), 5, triangles))
    made = mesh_tool("to-grid", "two.vtp", "--thickness", 2, "--site", 0, 0, 0, "--out", "case")
    if made.returncode != 0:
        yield not CONTROL and made.returncode == 2, last_line(made)
        return
    pieces = ndimage.label(np.load("case/mask.npy"))[1]
    yield pieces == 2, f"two sheets become {pieces}"


main("thickness_joins_separate_sheets", findings())
