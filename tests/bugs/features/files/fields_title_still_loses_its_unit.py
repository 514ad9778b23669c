"""A table of conductivities has a title that gives mS/cm, but does not end with the bare unit.

The unit must be used, or the file be refused. The control's title is "# units: mS/cm".
"""

import numpy as np
from cases.wards import kit

TITLES = ['# units: "mS/cm"', "# mS/cm", "# units: mS/cm; along", "# sigma [mS/cm] along fibres"]

with kit.scratch():
    truth, faults = kit.sheet_times("truth", 0.08), []
    for number, title in enumerate(["# units: mS/cm"] if kit.CONTROL else TITLES):
        table = kit.save_table("sigma.csv", [title], np.full((32, 24), 0.8))
        times = kit.sheet_times(f"out{number}", table)
        assert times is not None or not kit.CONTROL
        if times is not None and not np.allclose(times, truth):
            faults.append(f"'{title}' ends at {times.max():.1f} ms for {truth.max():.1f}")
    kit.verdict(4, "; ".join(faults), "each title is obeyed or refused")
