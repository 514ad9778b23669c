"""Results give up third copies on full disks. Then the disks get ample room. operating.md says that
`status` warns until the third copies are made, as far as sound disks have room. The operator sees
no warning for 15 s, and replaces two disks. With the word `control`, the disks are never full."""

import collections
import os
import shutil
import time

from cases.bounds.kit import CONTROL, forward
from cases.harness.hosts import lab, now, until
from cases.known.kit import end


def copies():
    folders = [c.data(node) / "pieces-1" for node in c.nodes]
    return collections.Counter(name for f in folders if f.exists() for name in os.listdir(f))


def is_quiet(*but_for):
    status, harmless = c.status(), ("false suspicions", *but_for)
    return status and all(any(words in w for words in harmless) for w in status["warnings"])


with lab(5, disk_mib=320) as c:
    keepers = c.up()["keepers"]
    time.sleep(3)
    for node in [] if CONTROL else c.nodes:
        c.fill(node, 32)
    file = forward(c.root / "a.json", [128, 128, 64], 2, blocks=[4, 4, 2])
    ids = []
    for _ in range(4):
        ids.append(c.submit(file))
        assert until(lambda: (c.status(ids[-1]) or {}).get("released"), 120)
        time.sleep(3)
    assert all(c.result(id)["rc"] == 0 for id in ids)
    assert until(lambda: is_quiet("no disk has room for a third"), 60), c.status()["warnings"]
    for node in c.nodes:
        c.unfill(node)
    quiet_since = now()
    while now() - quiet_since < 15:
        if not is_quiet():
            quiet_since = now()
        time.sleep(0.5)
    seen = copies()
    lacking = sum(count < 3 for count in seen.values())
    two = [node for node in c.nodes if node not in c.status()["keepers"]]
    c.kill(*two)
    for node in two:
        shutil.rmtree(c.data(node))
        c.start(node)
    assert until(lambda: "down" not in str((c.status() or {"nodes": "down"})["nodes"]), 60)
    time.sleep(5)
    lost = {id: r["err"].strip() for id in ids if (r := c.result(id))["rc"] != 0}
    story = f"after 15 s with room and no warning, {lacking} of {len(seen)} pieces had two copies"
end([f"{story}. With two disks replaced: {lost}"] * bool(lost), story)
