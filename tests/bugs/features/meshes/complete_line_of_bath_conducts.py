"""A line of block, one element wide, whose fibres are 0, cuts a surface in two.

No front can reach the far side. `to-grid` says that those elements "are left out as bath", so it
must keep the line or refuse the mesh. In the control, the line ends 3 mm short of the edge, and the
front must go round it.
"""

import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.mesh_kit import CENTRES, NODES, TO_GRID, mesh, run_and_map, write_sheet

leaks = 0
for place in 9.0, 9.5:
    with folder():
        line = (CENTRES[:, 0] > place) & (CENTRES[:, 0] < place + 0.25)
        write_sheet(line & (CENTRES[:, 1] < (13 if CONTROL else 16)))
        if mesh(TO_GRID).returncode == 2:
            continue
        run_and_map()
        times = np.loadtxt("out.activation_0.dat")
        before, behind = (times[([x, 2, 0] == NODES).all(axis=1)].item() for x in (8, 11))
        print(f"x = {place}: {before:.1f} ms before the line, and {behind:.1f} behind it")
        leaks += 0 < behind - before < 30
verdict(not leaks, f"the front goes straight through {leaks} of 2 lines")
