"""As steady_writer_takes_a_keepers_reserve, but the other program writes for 150 s, so that etcd's
next snapshot falls due. No node restarts. A released result must still be served, and `remove` must
work. With `zone` there are two zones, and only the second one's disk is full. With `control` the
other program leaves 20 MiB."""

import contextlib
import os
import sys
import time

from cases.harness.hosts import job, now
from cases.witness.kit import CONTROL, verdict, zoned

os.environ["ADHEX_ACCEPT"] = "all"

with zoned("aba" if "zone" in sys.argv else "---", disk_mib=600) as c:
    c.up()
    full = ["h1"] if "zone" in sys.argv else c.nodes
    file = job(c.root / "job", steps=20)
    for _ in range(8):
        assert c.result(c.submit(file))["rc"] == 0
    for host in full:
        c.fill(host, 20 * CONTROL)
    end = now() + 150
    while now() < end:
        for host in [] if CONTROL else full:
            with contextlib.suppress(OSError), open(c.disk(host) / "log", "ab", 0) as log:
                while True:
                    log.write(bytes(1 << 16))
        time.sleep(0.05)
    removed = [c("remove", id, limit=20)["rc"] for id in (2, 3)]
    fetched = c.result(1, limit=30)
    ended = [host for host in full if "etcd ended" in c.log(host)]
verdict(
    fetched["rc"] == 0 and 0 in removed,
    f"etcd has ended on {ended}. `remove` exits with {removed}, and `result` with {fetched['rc']} "
    "(None: no answer). " + fetched["err"].strip().rpartition("\n")[2],
)
