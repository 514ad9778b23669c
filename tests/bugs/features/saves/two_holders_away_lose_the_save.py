"""The two machines that hold a block's checkpoint are cut off for 140 s. No disk is harmed, and
the keepers go on serving. That is longer than disks/wait_for_lost_copies_never_ends.py
lets a job stand still, so no mere change of the wait passes both."""

import re

from cases.harness import jobs
from cases.harness.hosts import until
from cases.harness.machines import machines
from cases.harness.steps import saved
from cases.promises.common import CONTROL, conclude, when

with machines(7, threads=1) as c:
    c.up()
    for node in c.nodes[:3]:
        c.kill(node)
        c.memory = 1
        c.start(node)
        until(c.whole, 30)  # the keepers get no blocks
    file = jobs.write(c.root / "jobs", "deep-1", resources={"save_every": 160})
    shown = when(
        c, id := c.submit(file), lambda s: s["saved_phase"] == "reverse" and s["saved_step"] < 1300
    )
    assert shown["state"] == "running", shown
    holders = {}
    for node in c.nodes:
        for piece in c.pieces(node):
            if re.match(r"checkpoint.*-state\.", piece):
                holders.setdefault(piece, set()).add(node)
    pair = next(
        sorted(nodes)
        for nodes in holders.values()
        if len(nodes) == 2 and not nodes & set(c.nodes[:3])
    )
    if not CONTROL:
        c.cut(pair, [h for h in c.ip if h not in pair])
    behind = when(c, id, lambda s: saved(s) < saved(shown), 140)
    if behind and behind["state"] == "running":
        conclude(
            False,
            f"reverse step {shown['saved_step']} was saved, and still is on {pair}, but the job "
            f"went back to {behind['saved_phase']} step {behind['saved_step']}",
        )
    c.heal()
    conclude(c.result(id, limit=300)["rc"] == 0, "the job kept its saved step")
