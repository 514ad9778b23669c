"""Five machines, three keepers, which the manual says serve without any one. One keeper is
drained, and stays up. As soon as etcd has removed its member, one other keeper dies. Four sound
machines are left, so the records must be served. It is tried three times. `control` kills it 8 s
later."""

import sys
import time

from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, drain_until_removed, finish, missing, start, why

with lab(5) as c:
    start(c)
    jobs = [finish(c, 1)]
    for _attempt in range(3):
        leaver, victim = drain_until_removed(c)
        time.sleep(8 * ("control" in sys.argv))
        c.kill(victim)
        time.sleep(3)
        if not until(c.status, 60):
            conclude(f"nothing is served after 60 s: {why(c)}", "")
        c.start(victim)
        c.one("cluster", "resume", leaver)
    conclude(missing(c, jobs), "the records were served three times")
