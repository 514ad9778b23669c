"""A node is killed just after it has taken the order of `records restore`, and is started again.
The cluster comes back. The command must then end, with any exit code. `control` kills nothing."""

import sys
import time

from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, settle, start

with lab(3) as c:
    start(c)
    c.one("records", "backup", c.root / "records.bak", "--data", c.data("h0"), at="h0")
    restore = c.spawn("records", "restore", c.root / "records.bak", "--data", c.data("h0"), at="h0")
    assert until(lambda: "ordered a new generation" in c.log("h0"), 20, pause=0.002)
    if "control" not in sys.argv:
        c.kill("h0")
        c.start("h0")
    time.sleep(2)
    settle(c)
    conclude(
        not until(lambda: restore.poll() is not None, 60)
        and "the command still waits, 60 s after the cluster came back",
        "the command ended",
    )
