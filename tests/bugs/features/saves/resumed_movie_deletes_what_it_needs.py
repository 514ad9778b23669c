"""A gradient with a movie has recovered from a crash in its forward pass. Other files then fill the
disks for 8 s. No copy of anything is lost, so the job must end with no second recovery, and never
say that a piece is lost. In the control the disks are never filled. Needs what harness/hosts.py
needs."""

import contextlib
import os
import shutil
import sys
import time

from cases.harness.hosts import lab
from cases.ledger.kit import sheet
from cases.residue.kit import CONTROL, now, outcome, seen

SHAPE, CELLS, LEFT = (72, 72, 48), 72 * 72 * 48, int(2.6 * 2**20)
FULL = 0 if CONTROL else 40 if "long" in sys.argv else 8
with lab(3, disk_mib=512) as c:
    c.up()
    more = "snapshot_interval=5.0\n[resources]\nsave_every=256"
    id = c.submit(sheet(c.root / "job.toml", "gradient", SHAPE, (3, 1, 1), 4000, more=more))
    s = seen(c, id, lambda s: (s["saved_step"] or 0) >= 1536, 150, 0.01)
    c.kill(node := min(s["nodes"], key=s["leader"].__eq__))
    c.start(node)
    seen(c, id, lambda t: t["epoch"] > 1 and t["saved_step"] > s["saved_step"] + 256, 60, 0.01)
    began = now()
    while now() < began + FULL:
        for node in c.nodes:  # Also the room that is freed meanwhile.
            if (room := shutil.disk_usage(c.disk(node)).free - LEFT) > 0:
                with open(c.disk(node) / f"filler{now()}", "wb") as f, contextlib.suppress(OSError):
                    os.posix_fallocate(f.fileno(), 0, room)
        time.sleep(0.05)
    full = c.status(id)
    for file in (c.root / "disks").glob("*/filler*"):
        file.unlink()
    assert full["stage"] == "forward", full
    result = outcome(c, id, 200)
later = [
    (r["cause"], r["saved_phase"], r["saved_step"], r["redone_cell_steps"] // CELLS)
    for r in result["recoveries"][1:]
]
holds = not any("piece" in cause for cause, *_ in later)
print(
    f"steps-3 {'holds' if holds else 'FAILS'}: the later recoveries, with where they went on and "
    f"the steps redone: {later}; digest {result['digest']}"
)
sys.exit(not holds)
