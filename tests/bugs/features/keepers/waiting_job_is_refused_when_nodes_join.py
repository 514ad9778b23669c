"""A confirmed job fits only with the cluster's one large machine, which has since been forgotten.
It "waits for nodes". Then a small machine joins, or with `restart` the cluster is restarted. When a
new large machine comes, the job must run. With `control` neither happens."""

import sys
import time

from cases.crowd.kit import dense_run, write
from cases.vault.kit import CONTROL, conclude, lab, until

with lab(archive=False, memory="64MiB") as c:
    c.add("large", "2GiB")
    c.whole()
    c.kill("large")
    assert until(lambda: (s := c.status()) and "down" in [n["state"] for n in s["nodes"]])
    time.sleep(3)
    id = c.submit(write(c.root / "job", dense_run([256, 256, 64], [2, 2, 1], 20_000)))
    c.one("cluster", "forget", "large")
    time.sleep(5)
    assert c.status(id)["state"] == "queued"
    if CONTROL:
        pass
    elif "restart" in sys.argv:
        c.stop()
        c.start("n0", "n1", "n2")
    else:
        c.add("small", "64MiB")
    c.whole()
    time.sleep(5)
    c.add("new", "2GiB")
    c.whole()
    until(lambda: (s := c.status(id)) and s["state"] != "queued", 30)
    s = c.one("status", id)
conclude(s["state"] != "running" and f"the job is {s['state']}: {s['reason']}", "the job runs")
