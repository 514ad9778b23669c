"""Other files take most of the disks' room as a gradient ends, so its result has none. The job's
node then crashes, and the files go. The job must go on from the last step that was shown as saved.
In the control the node crashes with no other files. Needs what harness/hosts.py needs."""

import os
import shutil

from cases.harness.hosts import lab
from cases.ledger.kit import sheet
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, now, outcome, place, saved, seen

LEFT = int(2.6 * 2**20)
with lab(3, disk_mib=512, shim=True) as c:
    c.up()
    more = "[resources]\nsave_every=512"
    id = c.submit(sheet(c.root / "job.toml", "gradient", (72, 72, 48), (3, 1, 1), 3000, more=more))
    s = seen(c, id, lambda s: saved(s)[2:] == ("reverse", 512), 150, 0.01)
    assert s["state"] == "running", s
    t = s
    if not CONTROL:
        began = now()
        for node in c.nodes:
            c.fail(node, "fsync", wait_ms=200)

        def waits(t):
            for node in c.nodes:  # Also the room that is freed meanwhile.
                room = shutil.disk_usage(c.disk(node)).free - LEFT
                with open(c.disk(node) / f"filler{now()}", "wb") as file:
                    if room > 0:
                        os.posix_fallocate(file.fileno(), 0, room)
            return saved(t) != saved(s) or now() > began + 30

        t = seen(c, id, waits, 60, 0.01)
        assert t["state"] == "running", t
    c.kill(node := min(t["nodes"], key=t["leader"].__eq__))
    for file in (c.root / "disks").glob("*/filler*"):
        file.unlink()
    c.start(node)
    back = outcome(c, id, 150)["recoveries"][0]
verdict(
    back["saved_phase"] == "reverse",
    f"{saved(s)[2:]} was shown as saved, and later {saved(t)[2:]}, with the job at {place(t)[2:]}: "
    f"'{t['note'][:80]}'. The crash went back to {back['saved_phase']} step {back['saved_step']}, "
    "and "
    f"redid {back['redone_cell_steps'] // (72 * 72 * 48)} steps",
)
