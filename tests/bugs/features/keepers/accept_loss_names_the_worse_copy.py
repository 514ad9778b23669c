"""h0 is cut off, while h1 and h2 finish a job. Then h1 dies for good, h2 restarts, and the cut
heals. The operator runs `accept-loss` on the node that h0's status names, or else on h0. h2 is
up, has the job, and can be reached, so the job must survive. `control` runs it on h2."""

import json
import re
import sys
import time

from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, file_that_reaches, finish, missing, start

with lab(3) as c:
    start(c)
    c.cut(["h0"], ["h1", "h2"])
    time.sleep(4)
    jobs = [finish(c, 1)]
    c.kill("h1", "h2")
    c.start("h2")
    c.heal()
    time.sleep(8)
    reply = c("status", "--timeout", 12, limit=30, file=file_that_reaches(c, ["h0"]))
    named = re.findall(r"accept-loss[^.]*? on (h\d)", reply["err"] + json.dumps(reply["out"]))[-1:]
    for node in ["h2"] if "control" in sys.argv else [*(named or ["h0"]), "h2"]:
        if c("records", "accept-loss", "--data", c.data(node), at=node)["rc"] == 0:
            break
    until(c.status, 30)
    wrong = missing(c, jobs)
    conclude(
        wrong and f"status names {named}, and after accept-loss on {node} {wrong}",
        "the result came back",
    )
