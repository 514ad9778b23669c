"""Of three machines, the disk of etcd's leader hangs for 8 s, works for 10 ms, and hangs for 8 s
more. Just before it works again, another machine dies. Two of three keepers are then sound, so the
cluster must serve. About half of the tries fail, so there are six. In `control` the disk hangs for
16 s on end."""

import fcntl
import os
import time

from cases.harness.hosts import job, until
from cases.records.keepers import raft_leader
from cases.witness.kit import CONTROL, verdict, zoned

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878

with zoned("---", disk_mib=600) as c:
    c.up()
    assert c.result(c.submit(job(c.root / "first")))["rc"] == 0
    for tries in range(1, 7):
        hung = until(lambda: raft_leader(c, c.nodes), 30)
        dead = next(node for node in c.nodes if node != hung)
        disk = os.open(c.disk(hung), os.O_RDONLY)
        c.freeze(hung)
        time.sleep(8)
        if not CONTROL:
            fcntl.ioctl(disk, FITHAW)
            time.sleep(0.01)
            fcntl.ioctl(disk, FIFREEZE)
        os.close(disk)
        time.sleep(8)
        c.kill(dead)
        c.freeze(hung, False)
        reply = c.result(1, limit=60)
        said = f"in try {tries}, `result` exits with {reply['rc']}"
        if reply["rc"] != 0:
            break
        c.start(dead)
        assert until(c.whole, 90), c.status()
        time.sleep(2)
verdict(reply["rc"] == 0, f"{said}; {reply['err'].splitlines()[-1:]}")
