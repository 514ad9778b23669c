"""A gradient is in reverse on a node whose disk is full, so its checkpoints lie on two other
machines. Those are lost together. The job runs on from its memory. A later step needs the same
checkpoints, so `status` must not show it as saved while they are on no machine. Then the job's node
restarts, and the job must go on from the step that was shown.

In the control only one of the two is lost."""

import collections
import time

from cases.harness.hosts import lab, until
from cases.ledger.kit import CONTROL, files, sheet
from cases.records.keepers import conclude, settle

with lab(7, shim=True) as c:
    for node in c.nodes:
        c.start(node, memory="1GiB" if node == "h0" else "1MiB")  # Only h0 gets blocks.
    spare = set(c.nodes) - set(settle(c)["keepers"]) - {"h0"}
    for node in set(c.nodes) - spare:  # So no keeper needs to be lost.
        c.fail(node, "write", 28)
    more = "[resources]\nsave_every=128"
    id = c.submit(sheet(c.root / "job.toml", "gradient", (64, 64, 32), (1, 1, 1), 9000, more=more))

    def shown(test, limit):
        return until(lambda: (s := c.status(id)) and test(s) and s, limit, 0.05)

    assert shown(lambda s: s["saved_phase"] == "reverse", 300)

    def maps_have_three_copies():
        copies = collections.Counter(name for n in c.nodes for name in files(c, [n], "precious"))
        return copies and min(copies.values()) >= 3

    assert until(maps_have_three_copies, 30, 0.1)
    holders = collections.defaultdict(set)
    for node in c.nodes:
        for name in files(c, [node], "checkpoint-*-state."):
            holders[name].add(node)
    needed = min(
        (name for name, nodes in holders.items() if len(nodes) == 2 and nodes <= spare),
        key=lambda name: int(name.split("state.")[1].split("-")[0]),
    )
    lost = sorted(holders[needed])[: 1 if CONTROL else 2]
    c.kill(*lost)
    for node in lost:
        assert until(lambda node=node: c("cluster", "forget", node)["rc"] == 0, 30)
    before = shown(lambda s: True, 30)["saved_step"]
    time.sleep(2)
    later = shown(lambda s: s["state"] != "running" or s["saved_step"] < before - 300, 60)
    if not later or later["state"] != "running":
        conclude(False, f"the shown step stood still at {before}")
    copies = sum(needed in files(c, [node]) for node in c.nodes if node not in lost)
    warnings = until(c.status, 30)["warnings"]
    c.kill("h0")
    c.start("h0")
    back = [cause for cause in c.result(id, limit=400)["recoveries"] if "piece" in cause]
    words = (
        f"after the loss of {lost}, the saved step went on from {before} to {later['saved_step']}, "
        f"with {copies} copies of {needed.split('=')[0]}, and the warnings {warnings}. "
        f"After a restart: {back or 'it went on from there'}"
    )
    conclude(copies < 2 and back and words, words)
