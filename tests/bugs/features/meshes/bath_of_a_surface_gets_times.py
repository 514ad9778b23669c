"""An openCARP sheet has a bath along one side. A beat is simulated, and put back on the mesh.

The bath's nodes must have -1 for no time, as those of a volume's bath do. The control looks at the
bath's elements instead.
"""

import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.mesh_kit import CENTRES, NODES, TO_GRID, mesh, run_and_map, write_sheet

with folder():
    write_sheet(CENTRES[:, 1] > 12)
    mesh(TO_GRID).check_returncode()
    run_and_map()
    places, kind = (CENTRES, ".elem") if CONTROL else (NODES, "")
    times = np.loadtxt(f"out.activation_0{kind}.dat")[places[:, 1] > 12]
    verdict((times == -1).all(), f"{(times != -1).sum()} of {times.size} in the bath have a time")
