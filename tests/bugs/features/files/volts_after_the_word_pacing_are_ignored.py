"""A table of signals in volts has the title "# RV pacing, units: V".

Its values must be converted, or the table refused. The control's title has "RV paced" instead.
"""

import adhex
from cases.bindings.kit import CONTROL, folder, verdict
from cases.margins.kit import WITH_LEADS, recorded

TITLE = f"# RV {'paced' if CONTROL else 'pacing'}, units: V"

with folder(), adhex.Cluster(threads=1) as cluster:
    beat = recorded("a.csv", f"{TITLE}\ntime (ms),A,B", cluster.run(WITH_LEADS).signals() / 1000)
    try:
        result = cluster.run(WITH_LEADS.replace(kind="gradient", beat=beat))
    except adhex.BadInputError as error:
        verdict("unit" in str(error), f"it is refused: {error}")
verdict(result.loss < 1e-6, f"a loss of {result.loss:.3g} for 0, and notes {result.info['notes']}")
