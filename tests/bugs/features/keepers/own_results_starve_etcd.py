"""Three machines with small disks run jobs until their disks are full, and the next submission
waits for room. Nothing else writes there. Then each node is restarted twice, 10 s apart. The
records must still be served, so that `adhex remove` can make room. `control` runs only two jobs."""

import json
import os
import signal
import sys
import time

from cases.harness.hosts import job, lab, until
from cases.records.keepers import conclude, said, start

with lab(3, disk_mib=220) as c:
    start(c)
    ids = []
    for seed in range(2 if "control" in sys.argv else 40):
        path = job(c.root / f"job{seed}", shape=(64, 64, 48), steps=4, seed=seed)
        path.write_text(
            'accept=["clock","unreached-tissue","no-capture","orientation","units"]\n'
            + path.read_text()
        )
        submit, before = c.spawn("submit", path), None
        while submit.poll() is None and before != (
            before := [sorted(c.data(n).glob("pieces-1/input-*")) for n in c.nodes]
        ):  # While its inputs arrive.
            until(lambda submit=submit: submit.poll() is not None, 15, pause=0.05)
        if submit.poll() != 0:  # It waits for room, or is turned away.
            break
        ids.append(json.loads(submit.stdout.read())["id"])
    if len(ids) < 2:
        conclude(f"the disks took only {len(ids)} jobs, whose inputs have 3 MiB each", "")
    for node in c.nodes * 2:
        c.kill(node, number=signal.SIGTERM)
        c.start(node)
        time.sleep(10)
    free = [os.statvfs(c.disk(n)).f_bavail * 4096 >> 20 for n in c.nodes]
    reply = c("remove", ids[0], "--timeout", 30, limit=40)
    conclude(
        reply["rc"] != 0
        and f"remove gives {said(reply)}; MiB free: {free}; nodes that run: "
        f"{sum(map(c.alive, c.nodes))}",
        "a result could be removed",
    )
