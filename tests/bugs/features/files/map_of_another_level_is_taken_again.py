"""Maps at 50% or 80% of repolarisation say so in their names, as `repol50.npy` and `APD80map.npy`.

The job measures at 90%, so each must be refused, as `APD80.npy` is. The control has such names.
"""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.margins.kit import PACED, SHEET

NAMES = ("rt50", "APD80") if CONTROL else ("repol50", "repolarization80", "APD80map", "apd50ms")

job = SHEET.replace(kind="gradient", time={"duration": 400})
taken = []
with folder() as root:
    for name in NAMES:
        np.save(name, 200 + 0.5 * np.indices((24, 20, 1)).sum(axis=0))
        key = "observed_apd" if "apd" in name.lower() else "observed_repolarisation"
        try:
            job.replace(beat=[PACED | {key: root / f"{name}.npy"}]).check()
            taken.append(name)
        except adhex.BadInputError as error:
            print(error)
verdict(not taken, f"taken as maps at 90%: {taken}")
