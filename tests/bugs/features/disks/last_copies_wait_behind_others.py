"""Six machines with slow syncs keep 10,000 pieces of inputs and results, and a running gradient's
checkpoints. One disk is lost, and a second before the third copies are made again. Some inputs and
results then have one copy. Their second copies must be made first: until then, few pieces may get
a third.

In the control no second disk is lost."""

import collections
import os
import shutil
import time

from cases.harness.hosts import job, lab, now, sh, until
from cases.ledger.kit import CONTROL, sheet
from cases.records.keepers import conclude, settle, start


def copies():
    folders = [c.data(node) / "pieces-1" for node in c.nodes]
    return collections.Counter(name for f in folders if f.exists() for name in os.listdir(f))


def lose(node):
    c.kill(node)
    shutil.rmtree(c.data(node))
    c.start(node)


with lab(6, shim=True) as c:
    for node in c.nodes:
        sh("mount", "-t", "tmpfs", "disk", c.disk(node))
    start(c)
    for seed in range(4):
        file = job(c.root / f"{seed}", shape=(32, 32, 32), steps=20, blocks=(8, 8, 8), seed=seed)
        file.write_text('accept=["all"]\n' + file.read_text())
        assert c.result(c.submit(file), limit=200)["rc"] == 0
    assert until(lambda: set(copies().values()) == {3}, 120, 1)
    kept = set(copies())
    settle(c)
    more = "[resources]\nsave_every=64"
    file = sheet(c.root / "long.toml", "gradient", (32, 32, 32), (8, 8, 4), 6000, more=more)
    id = c.submit(file)
    assert until(lambda: sum(name.startswith("check") for name in copies()) > 6000, 200, 0.5)
    for node in c.nodes:
        c.fail(node, "fsync", 0, 100, 20)
    held = {node: set(os.listdir(c.data(node) / "pieces-1")) & kept for node in c.nodes}
    keepers = set(until(c.status, 30)["keepers"])
    pairs = [(a, b) for a in c.nodes for b in c.nodes if a < b and not {a, b} <= keepers]
    first, second = max(pairs, key=lambda pair: len(held[pair[0]] & held[pair[1]]))
    lose(first)
    time.sleep(4)
    if not CONTROL:
        lose(second)
    began, before = now(), copies()
    alone = {name for name in kept if before[name] == 1}
    assert until(lambda: (seen := copies()) and all(seen[name] > 1 for name in alone), 200)
    taken, after = now() - began, copies()
    thirds = sum(before[name] < 3 <= after[name] for name in kept)
    story = (
        f"{len(alone)} of {len(kept)} pieces had one copy, the last for {taken:.1f} s. Meanwhile "
        f"{thirds} third copies were made"
    )
    conclude(thirds > len(alone) // 2 + 100 and story, story)
