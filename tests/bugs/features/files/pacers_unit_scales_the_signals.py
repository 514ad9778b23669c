"""A table of signals in mV has a title with the pacer's settings, such as "# pacing unit: V".

That is not the signals' unit, so they must be taken as they are, or the table refused. The
control's title says "stimulus" for "pacing".
"""

import adhex
from cases.bindings.kit import CONTROL, folder, verdict
from cases.margins.kit import WITH_LEADS, recorded

WORD = "stimulus" if CONTROL else "pacing"
TITLE = f"# {WORD} amplitude: 2.5\n# {WORD} unit: V"

with folder(), adhex.Cluster(threads=1) as cluster:
    beat = recorded("a.csv", f"{TITLE}\ntime (ms),A,B", cluster.run(WITH_LEADS).signals())
    try:
        result = cluster.run(WITH_LEADS.replace(kind="gradient", beat=beat))
    except adhex.BadInputError as error:
        verdict("unit" in str(error), f"it is refused: {error}")
verdict(result.loss < 1e-6, f"a loss of {result.loss:.3g} for 0, and notes {result.info['notes']}")
