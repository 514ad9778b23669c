"""A cluster of one machine gets two more, on which a firewall closes etcd's port. The operator
sees the trouble, and stops the newcomers. They never held a record, so the first machine must go
on serving. `control` has the port open, and drains them before they are stopped."""

import signal
import sys
import time

from cases.harness.hosts import job, lab, until
from cases.records.keepers import conclude, missing, start, why

with lab(1) as c:
    start(c)
    id = c.submit(job(c.root / "job"))
    jobs = [(id, c.result(id)["bits"])]
    for host in ("h1", "h2"):
        c.add_host(host)
        if "control" not in sys.argv:
            c.rule(host, "tcp dport 7461 drop", "tcp sport 7461 drop")
        c.start(host)
    time.sleep(10)
    if "control" in sys.argv:
        for host in ("h1", "h2"):
            c.one("cluster", "drain", host)
        time.sleep(10)
    c.kill("h1", "h2", number=signal.SIGTERM)
    served = until(c.status, 75)
    conclude(
        missing(c, jobs)
        if served
        else f"nothing is served 75 s after the newcomers were stopped: {why(c)}",
        "the records are served",
    )
