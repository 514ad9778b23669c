"""A field's title or file's name gives mS/cm after a slash or a tab, with a superscript, or
between hyphens.

The unit must be used, or the file be refused. The control has "# sigma (mS/cm)" and underscores.
"""

import numpy as np
from cases.wards import kit

TITLES = ["# sigma / mS cm-1", "# sigma\tmS/cm", "# sigma (mS cm\u207b\u00b9)", "%mS/cm"]
FILES = [("sigma.csv", title) for title in TITLES] + [("sigma-mS-per-cm.csv", "")]
CONTROLS = [("sigma.csv", "# sigma (mS/cm)"), ("sigma_mS_per_cm.csv", "")]

with kit.scratch():
    truth, faults = kit.sheet_times("truth", 0.08), []
    for number, (name, title) in enumerate(CONTROLS if kit.CONTROL else FILES):
        times = kit.sheet_times(
            f"out{number}", kit.save_table(name, [title], np.full((32, 24), 0.8))
        )
        if times is not None and not np.allclose(times, truth):
            faults.append(f"{title or name!r} ends at {times.max():.1f} ms for {truth.max():.1f}")
print(f"sieves-3 FAILS: {'; '.join(faults)}" if faults else "sieves-3 holds: obeyed or refused")
raise SystemExit(bool(faults))
