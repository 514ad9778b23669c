"""A table of microvolts has the headings "time (ms),A,B", so a fit finds a gain of 1000.

The user then writes "A (uV),B (uV)", and scores the fit against that table. The fit's gain is not
for those values, and the loss must be 0. The control states the unit in a title instead.
"""

import adhex
from cases.bindings.kit import CONTROL, folder, verdict
from cases.margins.kit import WITH_LEADS, recorded

SEARCH = {"parameters": ["scale"], "bounds": {"scale": [0.5, 1.05]}, "iterations": 1}
MENDED = "# units: uV\ntime (ms),A,B" if CONTROL else "time (ms),A (uV),B (uV)"

with folder(), adhex.Cluster(threads=1) as cluster:
    ecg = 1000 * cluster.run(WITH_LEADS).signals()
    job = WITH_LEADS.replace(fit=SEARCH | {"pinned": True})
    fit = cluster.run(job.replace(kind="fit", beat=recorded("a.csv", "time (ms),A,B", ecg)))
    job = job.replace(kind="gradient", fit={"continue_from": fit})
    scored = cluster.run(job.replace(beat=recorded("b.csv", MENDED, ecg)))
    gain = scored.info["beats"][0]["signal_gain"]
verdict(scored.loss < 1e-6, f"a loss of {scored.loss:.3g} for 0, with a gain of {gain:.4g}")
