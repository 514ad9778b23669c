"""As lost_disk_while_a_keeper_leaves.py, but the third keeper's etcd is cut off for a few
seconds, and misses a confirmed submission. The leaver's disk is sound and has them. If the
cluster asks for `records accept-loss`, the operator runs it."""

import shutil
import sys
import time

from cases.harness import jobs
from cases.harness.hosts import until
from cases.harness.machines import machines
from cases.promises.common import AGAIN, CONTROL, MISSED, conclude, tries

tries(5, "no confirmed job was lost in five tries")
with machines(5, threads=1) as c:
    first, lagging, leaver = c.up()["keepers"]
    files = [jobs.write(c.root / "jobs", f"fresh-{n}") for n in (1, 2)]
    c.result(c.submit(files[0]))
    time.sleep(5)  # etcd changes its members only once they have been in touch for 5 s
    c.rule(lagging, "tcp dport 7461 drop", "tcp sport 7461 drop")
    sent = c("submit", files[1], limit=1)
    if sent["rc"] != 0 or (
        not CONTROL
        and c.pause_in_a_removal(lambda: c("cluster", "drain", leaver, limit=2), 4) != first
    ):
        sys.exit(MISSED)
    member = c.pids(lagging)[1:]
    c.kill(first)
    shutil.rmtree(c.data(first))
    c.start(first)
    until(lambda: c.pids(lagging)[1:] != member, 10)
    c.heal()
    if not until(c.status, 15, 1) and (found := c.asks_for_operator() or c.asks_for_operator()):
        c.one("records", "accept-loss", "--data", c.data(found[1]), at=found[1])
    got = c.result(id := sent["out"][0]["id"], limit=40)
    if got.get("bits") == c.calm(files[1])["bits"]:
        sys.exit(AGAIN)
    conclude(
        False,
        f"job {id} was confirmed as saved; after one lost disk, `result` gave {got['rc']} "
        f"{got['out']}",
    )
