"""The disks of three of five machines are too full for a result, so it gets no third copy. 15 s
later `status` must warn of that, or the result must outlive the two other disks. In the control the
disks always have room. Needs what harness/hosts.py needs."""

import time

from cases.bounds.kit import forward
from cases.harness.hosts import lab, until
from cases.ledger.kit import files
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, outcome

with lab(5, disk_mib=400) as c:
    keepers = c.up()["keepers"]
    two = sorted(set(c.nodes) - set(keepers))
    for node in [] if CONTROL else keepers:
        c.fill(node, 10)
    time.sleep(12)
    id = c.submit(forward(c.root / "job.json", (160, 160, 80), blocks=(1, 1, 1)))
    assert outcome(c, id)["saved"]
    time.sleep(15)
    lacking, before = files(c, two, "precious") - files(c, keepers), c.status()["warnings"]
    notes = [n["note"] for n in c.status()["nodes"] if n["note"]]
    c.kill(*two)
    assert until(lambda: all(c("cluster", "forget", node)["rc"] == 0 for node in two), 30)
    r = outcome(c, id, 60)
verdict(
    isinstance(r, dict) or any("cop" in warning for warning in before),
    f"15 s after the release {len(lacking)} pieces had two copies, with the warnings {before} and "
    f"the nodes' notes {notes}. After the loss of {two}, `result` gave "
    f"{'its arrays' if isinstance(r, dict) else r}",
)
