"""The keepers' disks are full, so a gradient's saves lie on two other machines. Those go off for a
while, and two new ones take the next saves, which are not shown, since they need the earlier
checkpoints. The new ones are then lost for good, the first two return, and the job's node restarts.
The shown step is whole on two machines, so the job must go on from there. In the control one of the
new machines stays. Needs what harness/hosts.py needs."""

import time

from cases.harness.hosts import lab, until
from cases.ledger.kit import files, sheet
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, saved, seen

FIRST, SECOND = ["h3", "h4"], ["h5", "h6"]
with lab(3, shim=True) as c:
    for node in c.nodes:
        c.start(node, memory="1GiB" if node == "h0" else "1MiB")  # Only h0 gets blocks.
    assert until(c.whole, 60)
    for node in FIRST:
        c.start(c.add_host(node), memory="1MiB")
    assert until(lambda: c.whole(c.nodes + FIRST), 60)
    for node in c.nodes:
        c.fail(node, "write", 28)
    more = "[resources]\nsave_every=512"
    id = c.submit(sheet(c.root / "job.toml", "gradient", (64, 64, 32), (1, 1, 1), 90000, more=more))
    assert seen(c, id, lambda s: (s["saved_step"] or 0) >= 8192, 120)
    c.kill(*FIRST)
    for node in SECOND:
        c.start(c.add_host(node), memory="1MiB")
    assert until(lambda: files(c, SECOND[:1], "*-samples") & files(c, SECOND[1:]), 60)
    time.sleep(4)
    s = seen(c, id, lambda s: True, 30)
    assert s["phase"] == "forward" and s["epoch"] == 1, s
    lost = SECOND[: 1 if CONTROL else 2]
    c.kill("h0", *lost)
    for node in FIRST:
        c.start(node, memory="1MiB")
    c.start("h0")
    assert until(lambda: all(c("cluster", "forget", node)["rc"] == 0 for node in lost), 40)

    def computes(t):
        return t["epoch"] > 1 and t["stage"] == "forward" and t["step"] > 0

    t = seen(
        c, id, lambda t: computes(t) and not s["saved_step"] <= t["step"] < s["step"] + 2048, 100
    )
    assert t, c.status(id)
    both = files(c, FIRST[:1], "checkpoint-1-1-") & files(c, FIRST[1:])
    last = sorted(both, key=lambda name: int(name.split("-")[3]))[-2:]
verdict(
    t["step"] >= s["saved_step"],
    f"at the crash, in step {s['step']}, {saved(s)[2:]} was shown as saved. The job then was at "
    "step "
    f"{t['step']}, while status showed {saved(t)[2:]} as saved, and both of {FIRST} had "
    f"{len(both)} of "
    f"its pieces, up to {[name.split('=')[0] for name in last]}. Recoveries: "
    f"{[(x['cause'][:60], x['saved_step']) for x in t['recoveries']]}",
)
