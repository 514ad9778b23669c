"""Two zones: h0 and h2 in `a`, and h1 in `b`. Another program's file fills h1's disk. The manual's
cure for a full zone, to remove jobs, must work, and a released result must be served. In the
control the disk keeps its room."""

import os
import time

from cases.harness.hosts import job
from cases.witness.kit import CONTROL, zoned

os.environ["ADHEX_ACCEPT"] = "all"

with zoned("aba", disk_mib=600) as c:
    c.up()
    for number in range(6):
        file = job(c.root / f"job{number}", shape=(48, 48, 24), steps=20, seed=number)
        assert c.result(c.submit(file))["rc"] == 0
    if not CONTROL:
        c.fill("h1")
    time.sleep(30)
    fetched = c.result(1, limit=20)["rc"]
    removed = c("remove", 2, limit=40)
    warnings = c.warnings()
fails = fetched != 0 or removed["rc"] != 0
print(removed["err"])
print(
    f"seats-2 {'FAILS' if fails else 'holds'}: `result` of a released job exits with {fetched}, "
    f"and `remove` with {removed['rc']} (None: no answer); the warnings are {warnings}"
)
raise SystemExit(fails)
