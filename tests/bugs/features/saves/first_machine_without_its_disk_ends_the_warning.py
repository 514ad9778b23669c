"""A cluster of one machine has results, and grows to three with slow disks. Before its pieces are
copied, the first machine boots without its disk. While those results have no copy in reach,
`status` must warn. Once the disk is back, they must be there. In the control it boots with its
disk. Needs what harness/hosts.py needs."""

import shutil
import time

from cases.harness.hosts import job, lab, until
from cases.ledger.kit import files, three_keepers
from cases.records.keepers import grow, start
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, outcome

with lab(1, shim=True) as c:
    start(c)
    ids = [
        c.submit(job(c.root / f"j{i}", shape=(24, 20, 8), blocks=(4, 4, 2), seed=i))
        for i in range(12)
    ]
    assert all(isinstance(outcome(c, id), dict) for id in ids)
    pieces = files(c, ["h0"])
    for host in ("h1", "h2"):
        c.fail(host, "fsync", wait_ms=300)
    grow(c, "h1", "h2")
    assert until(lambda: three_keepers(c), 60)
    c.kill("h0")
    if not CONTROL:
        c.data("h0").rename(c.root / "away")
    c.start("h0")
    time.sleep(30)
    s = until(c.status, 30)
    single, warnings = pieces - files(c, ["h1", "h2"]), s["warnings"]
    states = [c.status(id)["state"] for id in ids]
    for host in ("h1", "h2"):
        c.fail(host)
    if not CONTROL:
        c.kill("h0")
        shutil.rmtree(c.data("h0"))
        (c.root / "away").rename(c.data("h0"))
        c.start("h0")
    time.sleep(15)
    lost = [r for id in ids if not isinstance(r := outcome(c, id, 20), dict)]
verdict(
    not lost and (not single or any("cop" in w for w in warnings)),
    f"30 s after the boot, {len(single)} of {len(pieces)} pieces had no second copy; the warnings "
    "were "
    f"{warnings}, and {states.count('done')} of 12 jobs showed as done. With the disk back, "
    f"{len(lost)} results were lost {lost[:1]}",
)
