"""Six disks are full of results, and most pieces have three copies. One machine is lost. Two copies
of all take under nine tenths of the others' room, so third copies must make way for the second
ones, which operating.md says are made at once.
With the word `control`, the other files on the disks are deleted as the machine is lost."""

import collections
import os
import time

from cases.bounds.kit import CONTROL, forward
from cases.harness.hosts import lab, now, until
from cases.known.kit import end


def copies(nodes):
    folders = [c.data(node) / "pieces-1" for node in nodes]
    return collections.Counter(name for f in folders if f.exists() for name in os.listdir(f))


def census(seen):
    return dict(sorted(collections.Counter(seen[name] for name in kept).items()))


with lab(6, disk_mib=320) as c:
    keepers = c.up()["keepers"]
    time.sleep(3)
    for node in c.nodes:
        c.fill(node, 64)
    for beats in [3, 3, 3, 3, 3, 2]:
        id = c.submit(forward(c.root / "a.json", [128, 128, 64], beats, blocks=[4, 4, 2]))
        assert until(lambda id=id: (c.status(id) or {}).get("released"), 120), c.status(id)
        time.sleep(3)
    time.sleep(10)
    kept = set(copies(c.nodes))
    lost = next(node for node in c.nodes if node not in keepers)
    rest = [node for node in c.nodes if node != lost]
    c.kill(lost)
    for node in rest if CONTROL else []:
        c.unfill(node)
    began, thirds = now(), 0
    first = seen = copies(rest)
    while 1 in census(seen) and now() - began < 100:
        time.sleep(0.2)
        before, seen = seen, copies(rest)
        thirds += sum(seen[name] > before[name] >= 2 for name in kept)
    took = now() - began
    story = (
        f"pieces by their copies: {census(first)} at the loss, and {census(seen)} after "
        f"{took:.0f} s. Meanwhile {thirds} third or fourth copies were made"
    )
end([story] * (took > 30), story)
