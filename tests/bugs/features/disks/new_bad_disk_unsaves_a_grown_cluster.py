"""A cluster that began with one machine has grown to three, and is calm. A fourth joins, whose disk
can't list its pieces. It holds nothing, and the three others are sound, so the cluster must go on
counting jobs as saved.

In the control the cluster began with three machines."""

import sys
import time

from cases.faults.bad_disks import start_unlistable
from cases.harness.hosts import job, lab, until
from cases.records.keepers import conclude, finish, grow, settle, start

CONTROL = "control" in sys.argv[1:]

with lab(3 if CONTROL else 1) as c:
    start(c)
    if not CONTROL:
        grow(c, "h1", "h2")
        settle(c)
    finish(c, 1)
    start_unlistable(c, c.add_host("h3"))
    assert until(lambda: (s := c.status()) and len(s["nodes"]) == 4, 30)
    time.sleep(30)
    s = until(c.status, 30)
    warned = [w for w in s["warnings"] if "counts as saved" in w]
    print("warnings:", s["warnings"])
    submitted = c("submit", job(c.root / "job2", seed=2), limit=30)["out"]
    words = f"30 s after h3 joined, status warns of {warned}, and submit gives {submitted}"
    conclude((warned or [line["saved"] for line in submitted] != [True]) and words, words)
