"""`results --follow --timeout 4` must bear with an outage of 2 s, also if it comes late in one
of its long calls. In the control it comes early in one."""

import contextlib
import subprocess
import time

from cases.clients.desk import CONTROL, verdict
from cases.harness.cluster import cluster

with cluster(1) as c:
    follower = c.start("results", "--follow", "--timeout", 4)
    try:
        time.sleep(0.5 if CONTROL else 4.3)
        c.kill("n0")
        killed = time.time() - 0.2
        with contextlib.suppress(subprocess.TimeoutExpired):
            follower.wait(2)
        code, borne = follower.poll(), time.time() - killed
    finally:
        follower.kill()
verdict(
    [f"it ends {borne:.1f} s into the outage: {follower.stderr.read().strip()}"]
    if code is not None
    else [],
    "it bears with 2 s of an outage",
)
