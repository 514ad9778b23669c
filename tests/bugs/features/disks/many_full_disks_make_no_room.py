"""Twenty disks are full of results, and most pieces have three copies. One machine is lost. Two
copies of all take under nine tenths of the others' room, so third copies must make way for the
second ones, which operating.md says are made at once. Long after, another disk is replaced.
With the word `control`, there are ten machines with twice the room each."""

import collections
import os
import shutil
import time

from cases.bounds.kit import CONTROL, forward
from cases.harness.hosts import lab, now, until
from cases.known.kit import end

NODES, ROOM = (10, 24) if CONTROL else (20, 12)


def copies(nodes):
    folders = [c.data(node) / "pieces-1" for node in nodes]
    return collections.Counter(name for f in folders if f.exists() for name in os.listdir(f))


def census(seen):
    return dict(sorted(collections.Counter(seen[name] for name in kept).items()))


with lab(NODES, disk_mib=320) as c:
    keepers = c.up()["keepers"]
    time.sleep(5)
    for node in c.nodes:
        c.fill(node, ROOM)
    ids = []
    for beats in [3, 3, 3, 2]:
        ids.append(c.submit(forward(c.root / "a.json", [128, 128, 64], beats, blocks=[4, 4, 2])))
        assert until(lambda: (c.status(ids[-1]) or {}).get("released"), 120), c.status(ids[-1])
        time.sleep(3)
    time.sleep(40)
    kept = set(copies(c.nodes))
    before = census(copies(c.nodes))
    lost = next(node for node in c.nodes if node not in keepers)
    rest = [node for node in c.nodes if node != lost]
    c.kill(lost)
    began, first = now(), census(copies(rest))
    until(lambda: 1 not in census(copies(rest)), 150, 1)
    seen = copies(rest)
    story = (
        f"pieces by their copies: {before} at first, {first} at the loss, and {census(seen)} "
        f"after {now() - began:.0f} s"
    )
    faults = []
    if 1 in census(seen):
        c.one("cluster", "forget", lost)
        until(lambda: 1 not in census(copies(rest)), 20, 1)
        seen = copies(rest)
        holders = [n for n in rest if any(seen[name] == 1 for name in c.pieces(n))]
        second = min(holders, key=keepers.__contains__)
        c.kill(second)
        shutil.rmtree(c.data(second))
        c.start(second)
        time.sleep(15)
        gone = {id: r["err"].strip() for id in ids if (r := c.result(id, limit=30))["rc"] != 0}
        faults = [f"{story}. With the disk of {second} then replaced, no result of {gone}"]
end(faults, story)
