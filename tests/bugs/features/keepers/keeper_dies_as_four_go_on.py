"""Sixteen machines lose power, and one of the five keepers is late. One of the other four dies for
good just as they begin to go on without it, and the late one then boots. Four of five are up with
sound disks, so they must go on after a minute. With `control` it dies 20 s earlier."""

import sys
import time

from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, finish, missing, start, why

with lab(16) as c:
    *others, late = start(c)["keepers"]
    jobs = [finish(c, 1)]
    time.sleep(3)
    c.kill(*c.nodes)
    for node in c.nodes:
        if node != late:
            c.start(node)
    if "control" in sys.argv:
        time.sleep(40)
        dead = others[-1]
    else:
        founder = until(lambda: [k for k in others if "is passed over" in c.log(k)], 120, 0.002)
        assert founder, "the four did not begin to restart"
        dead = next(k for k in others if k not in founder)
    c.kill(dead)
    time.sleep(5)
    c.start(late)
    conclude(
        missing(c, jobs) if until(c.status, 120) else f"nothing is served after 120 s: {why(c)}",
        "the cluster restarted",
    )
