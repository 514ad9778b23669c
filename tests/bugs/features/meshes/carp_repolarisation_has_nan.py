"""A beat's repolarisation is put back on an openCARP mesh that has a bath.

Such files have "-1 for no time". The control looks at the activation times instead.
"""

import re
from pathlib import Path

import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.mesh_kit import CENTRES, TO_GRID, mesh, run_and_map, write_sheet

with folder():
    bath = CENTRES[:, 1] > 12
    write_sheet(bath)
    mesh(TO_GRID).check_returncode()
    job = Path("case/job.toml")
    longer = re.sub(r"\nduration = .*", "\nduration = 450", job.read_text())
    job.write_text(longer + "repolarisation = true\n")
    run_and_map()
    times = np.loadtxt(f"out.{'activation' if CONTROL else 'repolarisation'}_0.elem.dat")[bath]
    verdict((times == -1).all(), f"the bath's {times.size} elements have {np.unique(times)}")
