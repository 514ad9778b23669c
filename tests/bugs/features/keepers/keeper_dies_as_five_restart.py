"""Sixteen machines lose power. One of the five keepers boots, and dies for good just before the
last one boots. Four of five are then up with sound disks, so they must go on after a minute. With
`control` it dies 10 s before the last one boots."""

import sys
import time

from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, finish, missing, start, why

with lab(16) as c:
    *_, dead, late = start(c)["keepers"]
    jobs = [finish(c, 1)]
    time.sleep(3)
    c.kill(*c.nodes)
    for node in c.nodes:
        if node != late:
            c.start(node)
    time.sleep(8)
    c.kill(dead)
    if "control" in sys.argv:
        time.sleep(10)
    c.start(late)
    conclude(
        missing(c, jobs) if until(c.status, 100) else f"nothing is served after 100 s: {why(c)}",
        "the cluster restarted",
    )
