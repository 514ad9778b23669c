"""Three keepers start while another program's file leaves 170 MiB on each disk. That file is then
removed, and jobs run. Later such a file fills the disks. A released result must still be served,
and `remove` must work: a keeper "reserves 128 to 256 MB", and "a node can start on a full disk".

With `control` the disks have room at the start. With `twice` they have too, but the other program
takes all free room again every 20 s."""

import contextlib
import os
import sys
import time

from cases.harness.hosts import job, until
from cases.witness.kit import CONTROL, verdict, zoned

os.environ["ADHEX_ACCEPT"] = "all"
TWICE = "twice" in sys.argv

with zoned("---", disk_mib=600) as c:
    for host in c.nodes:
        if not (CONTROL or TWICE):
            c.fill(host, 170)
        c.start(host)
    assert until(lambda: c.status() and "keeper" not in str(c.warnings()), 60)
    for host in c.nodes:
        c.unfill(host)
    assert until(c.whole, 60)
    file = job(c.root / "job", steps=20)
    for _ in range(8):
        assert c.result(c.submit(file))["rc"] == 0
    for turn in range(3 if TWICE else 1):
        for host in c.nodes:
            if turn == 0:
                c.fill(host)
            with contextlib.suppress(OSError), open(c.disk(host) / "log", "ab", 0) as log:
                while True:
                    log.write(bytes(1 << 16))
        time.sleep(20)
    removed = [c("remove", id, limit=20)["rc"] for id in (2, 3)]
    fetched = c.result(1, limit=30)
verdict(
    fetched["rc"] == 0 and 0 in removed,
    f"`remove` exits with {removed}, and `result` with {fetched['rc']} (None: no answer). "
    + fetched["err"].strip().rpartition("\n")[2],
)
