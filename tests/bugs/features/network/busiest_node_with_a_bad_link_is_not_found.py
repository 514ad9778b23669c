"""A job of three blocks in a row runs on three nodes of five. The middle one's network has had only
5 Mbit/s since before the job began. The job must leave it. With `control` that is an outer one."""

import time

from cases.harness.hosts import lab, sh
from cases.network.net import CONTROL, verdict, watch
from cases.remnants.links import narrow
from cases.tracks.kit import quick_disks, running, said_of, submit_spread, tissue


def sent(node):
    return int(c.on(node, "grep", "st0", "/proc/net/dev").split()[9])


with lab(5) as c:
    quick_disks(c)
    c.up()
    beat = {"stimulus": [{"lo": [0, 0, 0], "hi": [999, 2, 2], "duration": 2, "amplitude": 0.5}]}
    steps = {"dt": 0.01, "steps": 3_000_000, "dense": True}
    path = tissue(c.root / "job.json", [36, 64, 64], [3, 1, 1], 0, [beat], time=steps)
    for node in c.nodes:  # All, since nobody knows yet which will be in the middle.
        narrow(c, node)
    s = running(c, id := submit_spread(c, path, 3))
    before = {node: sent(node) for node in s["nodes"]}
    time.sleep(3)
    slow = sorted(before, key=lambda node: sent(node) - before[node])[0 if CONTROL else -1]
    for node in set(c.nodes) - {slow}:
        c.on(node, "tc", "qdisc", "del", "dev", "st0", "root")
        sh("tc", "qdisc", "del", "dev", f"stv{node}", "root")
    s = watch(c, id, lambda s: s["nodes"] and slow not in s["nodes"], 120)
    verdict(slow not in s["nodes"], f"the job is on {s['nodes']}; {said_of(c, slow)}")
