"""The folder of a running `cluster up` is renamed, and a job is submitted. The nodes are then
ended, and started from the renamed folder. The job must give its result if `submit` confirmed
it. `control` stops the cluster for the renaming."""

import time

from cases.harness.hosts import job, now
from cases.operator.ops import CONTROL, rehearsal
from cases.records.keepers import conclude, said

with rehearsal() as c:
    assert c.up()["rc"] == 0
    # A node writes `known` every 30 s, and its etcd looks at its folder as often. In a cluster that
    # has run for a while, they are out of step.
    time.sleep(12)
    c("cluster", "restart-node", "n2", "--dir", c.folder)
    c.up()
    time.sleep(20)
    if CONTROL:
        c.down()
    c.folder = c.folder.rename(c.root / "renamed")
    if CONTROL:
        c.up()
    confirmed, began = [], now()
    while now() - began < 40 and not confirmed:
        reply = c("submit", job(c.root / f"job{now()}"), "--timeout", 5)
        confirmed += [reply["out"][-1]["id"]] if reply["rc"] == 0 else []
    time.sleep(2)
    c.kill()
    assert c.up()["rc"] == 0
    wrong = [
        f"job {id} was confirmed, and gives {said(reply)}"
        for id in confirmed
        if (reply := c.result(id, 60))["rc"] != 0
    ]
    conclude(wrong and wrong[0], f"{len(confirmed)} jobs were confirmed, and none is lost")
