"""As residue-15, but in the cluster's second time with one machine: it had a second, which was
drained and forgotten. It then grows to three with slow disks, and the first machine boots without
its disk. While results have no copy in reach, `status` must warn. In the control it boots with its
disk. Needs what harness/hosts.py needs."""

import time

from cases.harness.hosts import job, lab, until
from cases.ledger.kit import files, three_keepers
from cases.records.keepers import grow, start
from cases.residue.kit import CONTROL, outcome

with lab(1, shim=True) as c:

    def keepers():
        return (c.status() or {"keepers": []})["keepers"]

    start(c)
    grow(c, "h3")
    assert until(lambda: len(keepers()) == 2, 60)
    ids = [
        c.submit(job(c.root / f"j{i}", shape=(24, 20, 8), blocks=(4, 4, 2), seed=i))
        for i in range(12)
    ]
    assert all(outcome(c, id)["saved"] for id in ids)
    c.one("cluster", "drain", "h3")
    assert until(lambda: keepers() == ["h0"], 60)
    until(lambda: c.status()["nodes"][1]["note"].startswith("drained"), 15)  # 0.4.0 never says so.
    c.kill("h3")
    assert until(lambda: c("cluster", "forget", "h3")["rc"] == 0, 30)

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
    warnings, single = until(c.status, 30)["warnings"], pieces - files(c, ["h1", "h2"])
    done = [c.status(id)["state"] for id in ids].count("done")
fails = bool(single) and not any("cop" in warning for warning in warnings)
print(
    f"seats-4 {'FAILS' if fails else 'holds'}: 30 s after the boot, {len(single)} of {len(pieces)} "
    f"pieces had no second copy; the warnings were {warnings}, and {done} of 12 jobs showed as done"
)
raise SystemExit(fails)
