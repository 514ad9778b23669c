"""After a power cut h2 stays off, and h1's folder `records` takes no writes. The operator takes a
snapshot of h0, restores a backup there, and goes back to the snapshot. h1 is mended, and the three
restart and save a job. After the next cut h0 has the disk of the restore again, and the job must
still be there. With `control`, h0 keeps its disk."""

import shutil
import time

from cases.harness.hosts import lab, sh, until
from cases.operator.ops import CONTROL, records
from cases.records.keepers import conclude, finish, missing, start, why

with lab(3, disk_mib=512) as c:
    start(c)
    c.one("records", "backup", c.root / "records.bak", "--data", c.data("h0"), at="h0")
    c.kill(*c.nodes)
    sh("cp", "-a", "--sparse=always", c.data("h0"), c.root / "snapshot")
    c.start("h0")
    c.start("h1")
    time.sleep(8)
    sh("chattr", "+i", c.data("h1") / "records")
    reply = records(c, "h0", "restore", c.root / "records.bak", limit=150)
    assert reply["rc"] == 1 and "replaced only on h0" in reply["err"], reply
    c.kill("h0", "h1")
    sh("mv", c.data("h0"), c.root / "restored")
    sh("mv", c.root / "snapshot", c.data("h0"))
    sh("chattr", "-i", c.data("h1") / "records")
    start(c)
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    if not CONTROL:
        shutil.rmtree(c.data("h0"))
        sh("mv", c.root / "restored", c.data("h0"))
    for node in c.nodes:
        c.start(node)
    time.sleep(20)
    conclude(
        missing(c, jobs) if until(c.status, 60) else f"nothing is served: {why(c)}",
        "the job is there",
    )
