"""A computation hangs on a node. The cure is to restart it, and a node "may be stopped by
SIGTERM". It must be gone within 30 s."""

import os
import signal
import time

from cases.harness.cluster import cluster
from cases.recovery.tools import job, now, sicken, verdict, wait

with cluster(4) as c:
    sicken(c, "n3").touch()
    s = wait(c, c.one("submit", job(c.root / "job.toml"))["id"], lambda s: s["nodes"], 20)
    assert "n3" in s["nodes"], s
    time.sleep(4)
    os.kill(c.pids("n3")[0], signal.SIGTERM)
    start = now()
    while c.pids("n3") and now() - start < 30:
        time.sleep(0.2)
    gone = not c.pids("n3")
verdict(
    gone,
    f"{now() - start:.0f} s after SIGTERM the node is "
    f"{'gone' if gone else 'still there, and holds its data folder'}",
)
