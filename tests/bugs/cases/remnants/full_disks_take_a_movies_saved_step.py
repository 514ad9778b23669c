"""Other files fill the disks for up to seven minutes, early in a gradient that has a movie. Then they
go, and a node crashes. The job must go on from the step that was shown as saved. In the control
the disks are full for 40 s. Needs what harness/hosts.py needs."""

import contextlib
import os
import shutil
import time

from cases.harness.hosts import lab
from cases.ledger.kit import sheet
from cases.network.net import brief, verdict
from cases.residue.kit import CONTROL, now, outcome, seen

SHAPE, LEFT = (72, 72, 48), int(2.6 * 2**20)

with lab(3, disk_mib=512) as c:
    c.up()
    more = "snapshot_interval=10.0\n[resources]\nsave_every=256"
    id = c.submit(sheet(c.root / "job.toml", "gradient", SHAPE, (3, 1, 1), 4000, more=more))
    s = seen(c, id, lambda s: (s["saved_step"] or 0) >= 1024, 300, 0.01)
    end, shown = now() + (40 if CONTROL else 420), s["saved_step"]
    while now() < end and (s["saved_step"] or 0) >= shown:
        shown = s["saved_step"]
        for node in c.nodes:  # Also the room that is freed meanwhile.
            if (room := shutil.disk_usage(c.disk(node)).free - LEFT) > 0:
                with open(c.disk(node) / f"filler{now()}", "wb") as f, contextlib.suppress(OSError):
                    os.posix_fallocate(f.fileno(), 0, room)
        time.sleep(0.05)
        last, s = s, c.status(id) or s
        if brief(s) != brief(last):
            print(f"{end - now():.0f} s to go: {brief(s)}")
        assert s["stage"] in ("loading", "forward"), s
    c.kill(node := min(s["nodes"], key=s["leader"].__eq__))
    for file in (c.root / "disks").glob("*/filler*"):
        file.unlink()
    c.start(node)
    back = outcome(c, id, 400)["recoveries"][0]["saved_step"] or 0
verdict(back >= shown, f"step {shown} was shown as saved, and the crash went back to {back}")
