"""Sixteen machines lose power, and one of their five keepers never boots again. The brief wants
no single machine to hold the rest hostage. So the fifteen must serve within two minutes.
`control` loses a node that is no keeper; `remedy` does what operating.md says."""

import sys
import time

from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, finish, missing, start, why

with lab(16) as c:
    keepers = start(c)["keepers"]
    jobs = [finish(c, 1)]
    time.sleep(3)
    c.kill(*c.nodes)
    dead = next(n for n in reversed(c.nodes) if (n in keepers) != ("control" in sys.argv))
    for node in c.nodes:
        if node != dead:
            c.start(node)
    if "remedy" in sys.argv:
        time.sleep(5)
        c.start(c.add_host("h99"), name=dead)
    conclude(
        missing(c, jobs) if until(c.status, 120) else f"nothing is served after 120 s: {why(c)}",
        "the cluster restarted",
    )
