"""Five sound machines have the same links, of 20 Mbit/s. A job of three blocks in a row runs on
three of them. No machine may be called slow, and the job must not be moved for that.

With `control` it has two blocks, so that no node is in the middle. RATE and SIDE give other sizes.
"""

import os
import time

from cases.harness.hosts import lab, sh
from cases.network.net import CONTROL, verdict
from cases.tracks.kit import quick_disks, running, submit_spread, tissue

BLOCKS, SIDE = 2 if CONTROL else 3, int(os.environ.get("SIDE", "64"))
LINK = ["root", "tbf", "rate", os.environ.get("RATE", "20mbit"), "burst", "32k", "latency", "200ms"]

with lab(5) as c:
    quick_disks(c)
    c.up()
    for node in c.nodes:
        c.on(node, "tc", "qdisc", "add", "dev", "st0", *LINK)
        sh("tc", "qdisc", "add", "dev", f"stv{node}", *LINK)
    beat = {"stimulus": [{"lo": [0, 0, 0], "hi": [999, 2, 2], "duration": 2, "amplitude": 0.5}]}
    steps = {"dt": 0.01, "steps": 300_000, "dense": True}
    shape = [12 * BLOCKS, SIDE, SIDE]
    path = tissue(c.root / "job.json", shape, [BLOCKS, 1, 1], 0, [beat], time=steps)
    running(c, id := submit_spread(c, path, BLOCKS))
    blamed = set()
    for _ in range(16):
        time.sleep(5)
        nodes = (c.status() or {"nodes": []})["nodes"]
        blamed |= {node["name"] for node in nodes if "slow link" in node["note"]}
    moves = [recovery["cause"] for recovery in running(c, id)["recoveries"]]
    verdict(not blamed, f"said to have a slow link: {sorted(blamed)}; the job's moves: {moves}")
