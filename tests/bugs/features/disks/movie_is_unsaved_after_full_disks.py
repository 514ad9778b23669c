"""Other files fill the disks for 40 s, early in a gradient that has a movie. Long after they have
gone, a node crashes 3,000 steps into the reverse pass. The job must go on from that pass. In the
control the disks are never filled. Needs what harness/hosts.py needs."""

import os
import shutil
import sys
import time

from cases.harness.hosts import lab
from cases.ledger.kit import sheet
from cases.residue.kit import CONTROL, now, outcome, place, saved, seen

SHAPE, LEFT = (72, 72, 48), int(2.6 * 2**20)
FULL = 0 if CONTROL else 8 if "brief" in sys.argv else 40
with lab(3, disk_mib=512) as c:
    c.up()
    more = "snapshot_interval=10.0\n[resources]\nsave_every=256"
    id = c.submit(sheet(c.root / "job.toml", "gradient", SHAPE, (3, 1, 1), 4000, more=more))
    s = seen(c, id, lambda s: (s["saved_step"] or 0) >= 1024, 150, 0.01)
    began = now()
    while now() < began + FULL:
        for node in c.nodes:  # Also the room that is freed meanwhile.
            if (room := shutil.disk_usage(c.disk(node)).free - LEFT) > 0:
                with open(c.disk(node) / f"filler{now()}", "wb") as file:
                    try:
                        os.posix_fallocate(file.fileno(), 0, room)
                    except OSError:
                        continue
        time.sleep(0.05)
    full = c.status(id)
    for file in (c.root / "disks").glob("*/filler*"):
        file.unlink()
    freed = now()
    assert full["stage"] == "forward", full
    t = seen(c, id, lambda t: t["stage"] == "reverse" and 0 < t["step"] < 1000, 150, 0.01)
    assert t["state"] == "running", t
    since = now() - freed
    c.kill(node := min(t["nodes"], key=t["leader"].__eq__))
    c.start(node)
    result = outcome(c, id, 150)
back = result["recoveries"][0]
holds = back["saved_phase"] == "reverse"
print(
    f"steps-2 {'holds' if holds else 'FAILS'}: {saved(s)[2:]} was saved. The room came back at "
    f"{place(full)[2:]}; {since:.0f} s later, at {place(t)[2:]}, {saved(t)[2:]} was shown. The "
    f"crash went back to {back['saved_phase']} step {back['saved_step']}; digest {result['digest']}"
)
sys.exit(not holds)
