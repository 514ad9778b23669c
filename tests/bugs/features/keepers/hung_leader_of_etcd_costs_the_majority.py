"""Of three machines, the disk of etcd's leader hangs for 25 s. Just before it works again, another
machine dies. Two of three keepers are then sound, so the cluster must serve. With `early` that
machine dies as the hang begins. In `control` the disk is a follower's."""

import sys
import time

from cases.harness.hosts import job, until
from cases.records.keepers import raft_leader
from cases.witness.kit import CONTROL, verdict, zoned

with zoned("---", disk_mib=600) as c:
    c.up()
    assert c.result(c.submit(job(c.root / "first")))["rc"] == 0
    leader = until(lambda: raft_leader(c, c.nodes), 30)
    follower, dead = (node for node in c.nodes if node != leader)
    hung = follower if CONTROL else leader
    c.freeze(hung)
    before = 0 if "early" in sys.argv else 25
    time.sleep(before)
    c.kill(dead)
    time.sleep(25 - before)
    c.freeze(hung, False)
    reply = c.result(1, limit=60)
verdict(reply["rc"] == 0, f"`result` exits with {reply['rc']}; {reply['err'].splitlines()[-1:]}")
