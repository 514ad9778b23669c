"""A mesh is a U with arms of 24 mm and a gap of 0.5 mm, turned by 30 degrees. Nodes at the
tip of one arm are paced, on its inner wall. The other tip is over 40 mm away through the tissue.
The control paces the outer wall, which shows that the grid has kept the gap."""

from pathlib import Path

import numpy as np
from cases.files.probe import block, control, main, mesh_tool, tetrahedra, write_carp
from cases.readers.kit import CONTROL

EDGE, ARM, LENGTH = 0.5, 6, 48
COS, SIN = np.cos(np.pi / 6), np.sin(np.pi / 6)


def findings():
    nodes, cubes = block((LENGTH, 2 * ARM + 1, 5), EDGE)
    x, y, _ = nodes[cubes].mean(axis=1).T / EDGE
    cubes = cubes[(x > LENGTH - ARM) | (y < ARM) | (y > ARM + 1)]
    used, numbers = np.unique(cubes, return_inverse=True)
    turned = nodes[used] @ [[COS, SIN, 0], [-SIN, COS, 0], [0, 0, 1]]
    write_carp("u", turned, "Tt", tetrahedra(numbers.reshape(cubes.shape)))
    x, y, _ = (nodes[used] / EDGE).round().T
    paced = np.flatnonzero((x <= 6) & (y == (0 if CONTROL else ARM)))
    Path("tip.vtx").write_text("".join(f"{line}\n" for line in [len(paced), "intra", *paced]))

    made = mesh_tool("to-grid", "u.pts", "--stimulus", "tip.vtx", "--spacing", 0.4, "--out", "case")
    if made.returncode == 2 and not CONTROL:
        yield True, "to-grid refuses it"
        return
    made.check_returncode()
    job = Path("case/job.toml")
    before, _, after = job.read_text().partition("duration = ")
    job.write_text(before + "duration = 200.0\n" + after.partition("\n")[2])
    mesh_tool("to-mesh", "case", control(job).out, "--out", "u.dat").check_returncode()
    time = np.loadtxt("u.activation_0.dat")[(x == 0) & (y > ARM + 1)].max()
    yield time > 80, f"the other tip is activated by {time:.1f} ms"


main("an_oblique_gap_is_still_paced_across", findings())
