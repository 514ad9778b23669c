"""An openCARP mesh is a U with arms of 30 mm, and a .vtx file lists nodes at the tip of one arm,
on its inner wall. The other tip is over 50 mm away through the tissue, and 0.8 mm through the air.
The control's gap is 2.4 mm wide."""

from pathlib import Path

import numpy as np
from cases.files.probe import block, control, main, mesh_tool, tetrahedra, write_carp
from cases.readers.kit import CONTROL

EDGE, ARM = 0.8, 4
GAP = 3 if CONTROL else 1


def findings():
    nodes, cubes = block((38, 2 * ARM + GAP, 4), EDGE)
    x, y, _ = nodes[cubes].mean(axis=1).T / EDGE
    cubes = cubes[(x > 34) | (y < ARM) | (y > ARM + GAP)]
    used, numbers = np.unique(cubes, return_inverse=True)
    nodes = nodes[used]
    write_carp("u", nodes, "Tt", tetrahedra(numbers.reshape(cubes.shape)))
    x, y, _ = (nodes / EDGE).round().T
    paced = np.flatnonzero((x <= 4) & (y == ARM))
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
    time = np.loadtxt("u.activation_0.dat")[(x == 0) & (y >= ARM + GAP)].max()
    yield time > 100, f"the other tip is activated by {time:.1f} ms"


main("listed_nodes_pace_across_a_gap", findings())
