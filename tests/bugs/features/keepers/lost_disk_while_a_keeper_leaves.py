"""Of five nodes, one keeper is drained, and one other loses its disk while it takes the first
out of etcd. That is one lost disk."""

import shutil
import time

from cases.harness import jobs
from cases.harness.hosts import until
from cases.harness.machines import machines
from cases.promises.common import CONTROL, conclude

with machines(5, threads=1) as c:
    keepers = c.up()["keepers"]
    file = jobs.write(c.root / "jobs", "fresh-1")
    before = c.result(id := c.submit(file))
    until(lambda: min(c.copies().values()) >= 3, 20)
    node = (
        keepers[0]
        if CONTROL
        else c.pause_in_a_removal(lambda: c("cluster", "drain", keepers[-1], "--timeout", 3))
        or keepers[0]
    )
    c.kill(node)
    shutil.rmtree(c.data(node))
    c.start(node)
    time.sleep(5)  # the old leader may answer for a moment
    if not until(c.status, 60, 1):
        conclude(
            False,
            "60 s after one lost disk, with every node up: "
            + (c.asks_for_operator() or ["nothing is served"])[0],
        )
    after, new = c.result(id), c.result(c.submit(file))
    conclude(
        before["bits"] == after.get("bits") == new.get("bits"),
        f"the old result gave {after['rc']}, and a new job {new['rc']}",
    )
