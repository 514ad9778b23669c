"""After a power cut, the three keepers' folders `records` take no writes, so the operator restores
a backup on the fourth machine. All are then switched off. The keepers are mended, restart by
themselves, and save a job. When the fourth machine is switched on again, that job must still be
there. With `control`, no restore is given."""

import time

from cases.harness.hosts import lab, sh, until
from cases.operator.ops import CONTROL, records
from cases.records.keepers import conclude, finish, missing, start, why

with lab(4, disk_mib=512) as c:
    keepers = start(c)["keepers"]
    worker = next(node for node in c.nodes if node not in keepers)
    c.one("records", "backup", c.root / "records.bak", "--data", c.data(keepers[0]), at=keepers[0])
    c.kill(*c.nodes)
    for node in keepers:
        sh("chattr", "+i", c.data(node) / "records")
    for node in c.nodes:
        c.start(node)
    why(c)
    if not CONTROL:
        reply = records(c, worker, "restore", c.root / "records.bak", limit=150)
        assert reply["rc"] == 1 and f"replaced only on {worker}" in reply["err"], reply
    c.kill(*c.nodes)
    for node in keepers:
        sh("chattr", "-i", c.data(node) / "records")
        c.start(node)
    assert until(c.status, 60), why(c)
    jobs = [finish(c, 1)]
    c.start(worker)
    time.sleep(25)
    conclude(
        missing(c, jobs) if until(c.status, 60) else f"nothing is served: {why(c)}",
        "the job is there",
    )
