"""A surface has a line of block, 13 mm long and one element wide, whose fibres are 0.

A front from one side must go round its end. `to-grid` says that those elements "are left out as
bath", so it must keep the line or refuse the mesh. In the control, the line's elements are deleted
from the mesh instead.
"""

import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.mesh_kit import CENTRES, NODES, TO_GRID, mesh, run_and_map, write_sheet

leaks = 0
for place in (9.0, 9.25, 9.5, 9.75):
    with folder():
        line = (CENTRES[:, 0] > place) & (CENTRES[:, 0] < place + 0.25) & (CENTRES[:, 1] < 13)
        write_sheet(line, ~line if CONTROL else slice(None))
        made = mesh(TO_GRID)
        if made.returncode == 2:
            print(f"x = {place}: {made.stderr.strip()}")
            continue
        run_and_map()
        times = np.loadtxt("out.activation_0.dat")
        before, behind = (times[([x, 2, 0] == NODES).all(axis=1)].item() for x in (8, 11))
        print(f"x = {place}: 3 mm across the line take {behind - before:.1f} ms")
        leaks += behind - before < 30
verdict(not leaks, f"the front goes straight through {leaks} of 4 lines")
