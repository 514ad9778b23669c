"""Other files fill the disks for up to six minutes, early in a gradient that has a movie. Then they
go, and a node crashes. The job must go on from the step that was shown as saved. In the control
the disks are full for 40 s. Needs what harness/hosts.py needs."""

import time

from cases.harness.hosts import lab
from cases.ledger.kit import sheet
from cases.network.net import brief, verdict
from cases.residue.kit import CONTROL, now, outcome, seen

SHAPE = (72, 72, 48)

with lab(3, disk_mib=512) as c:
    c.up()
    more = "snapshot_interval=0.5\n[resources]\nsave_every=256"
    id = c.submit(sheet(c.root / "job.toml", "gradient", SHAPE, (3, 1, 1), 4000, more=more))
    s = seen(c, id, lambda s: (s["saved_step"] or 0) >= 1024, 300, 0.01)
    for node in c.nodes:
        c.fill(node, leave_mib=30)
    end, shown = now() + (40 if CONTROL else 360), s["saved_step"]
    while now() < end and (s["saved_step"] or 0) >= shown:
        shown = s["saved_step"]
        time.sleep(0.2)
        s = c.status(id) or s
    assert s["stage"] in ("loading", "forward"), s
    print(brief(s), c.status()["warnings"])
    c.kill(node := min(s["nodes"], key=s["leader"].__eq__))
    for host in c.nodes:
        c.unfill(host)
    c.start(node)
    back = outcome(c, id, 400)["recoveries"][0]["saved_step"] or 0
verdict(back >= shown, f"step {shown} was shown as saved, and the crash went back to {back}")
