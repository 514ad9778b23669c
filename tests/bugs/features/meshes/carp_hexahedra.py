"""openCARP lists a hexahedron's two faces in opposite senses. Counted from 1, its faces are
1234, 3287, 4376, 1465, 2158 and 5678. VTK lists both in one sense. A file that a converter
left in VTK's order is read today, and must stay so."""

import numpy as np
from cases.files.probe import block, last_line, main, mesh_tool, write_carp


def findings():
    nodes, cubes = block((10, 10, 4), 1.0)
    for name, order in ("openCARP", [7, 6, 5, 4, 3, 0, 1, 2]), ("VTK", list(range(8))):
        write_carp("slab", nodes, "Hx", cubes[:, order])
        made = mesh_tool("to-grid", "slab.pts", "--site", 1, 1, 1, "--out", name)
        if made.returncode != 0:
            yield (
                False,
                f"a solid slab in {name}'s order exits with {made.returncode}: {last_line(made)}",
            )
        else:
            share = np.load(f"{name}/mask.npy").mean()
            yield share > 0.99, f"{share:.0%} of a solid slab in {name}'s order is tissue"


main("carp_hexahedra", findings())
