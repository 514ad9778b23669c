"""As steady_writer_takes_a_keepers_reserve, but the nodes restart while the other program writes.
With `control` it fills the disks only once."""

import contextlib
import os
import time

from cases.harness.hosts import job, now
from cases.witness.kit import CONTROL, verdict, zoned

os.environ["ADHEX_ACCEPT"] = "all"

with zoned("---", disk_mib=600) as c:
    c.up()
    file = job(c.root / "job", steps=20)
    for _ in range(8):
        assert c.result(c.submit(file))["rc"] == 0
    for host in c.nodes:
        c.fill(host)
    c.kill(*c.nodes)
    for host in c.nodes:
        c.start(host)
    end = now() + 30
    while now() < end:
        for host in [] if CONTROL else c.nodes:
            with contextlib.suppress(OSError), open(c.disk(host) / "log", "ab", 0) as log:
                while True:
                    log.write(bytes(1 << 16))
        time.sleep(0.05)
    removed = [c("remove", id, limit=20)["rc"] for id in (2, 3)]
    fetched = c.result(1, limit=30)
verdict(
    fetched["rc"] == 0 and 0 in removed,
    f"`remove` exits with {removed}, and `result` with {fetched['rc']} (None: no answer). "
    + fetched["err"].strip().rpartition("\n")[2],
)
